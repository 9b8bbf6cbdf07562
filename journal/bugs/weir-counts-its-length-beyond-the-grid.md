# A weir counted its length beyond the grid

**Found by:** structures held against their formulas, by a model.

**How it showed:** A stretch of 250 m that was drawn 10 m past the edge passed the flow of 260 m.

**Cause:** The outermost face gets all that lies beyond its corner, and an end within half a cell of the edge has no face off the grid.

**Fix:** That length ends at the edge.

**Cost:** None.

**Test:** `tests/flood_physics/test_openings.py`.
