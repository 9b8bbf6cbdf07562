# A hot start forgot the river at an open edge

**Found by:** independent testing of [the fix for lifted estuaries](river-across-an-open-edge-lifts-the-whole-estuary.md), by a model. That fix had caused it.

**How it showed:** With a river's file that began at the state's time, the mouth was 0.21 m off the unbroken run.

**Cause:** The edge knew of a flood only from the series' past rows.

**Fix:** It goes by the present discharge and [its own nodes](past-river-flood-makes-an-open-edge-reflect.md), which the state holds.

**Cost:** A row in the state for each cell of an open edge.

**Test:** `test_a_hot_start_on_a_cluster_needs_no_past_rows_of_its_river` in `tests/flood_physics/test_rivers_at_open_edges.py`.
