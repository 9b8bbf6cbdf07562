# A river lifted its estuary at an open edge

**Found by:** independent testing of the forecast, by a model.

**How it showed:** The mouth stood 0.46 m above the sea.

**Cause:** Flather's condition knows of no current outside.

**Fix:** Outward flow up to the inflows' greatest discharge so far leaves at the level itself, and only the rest needs a head. That needs no
state, and cannot draw the sea down if the river never arrives.

**Cost:** A wave within that flow is reflected. A worker at an open edge reads the terrain along all of them.

**Test:** `tests/flood_physics/test_rivers_at_open_edges.py`.

That fix [reflected too much](past-river-flood-makes-an-open-edge-reflect.md), and the edge has a memory now.

A slow mean of the flow was weighed. It needs state, and leaves the error for its first hours. Rain's runoff still needs its head, and so
does a river that keeps to a small part of a long edge.
