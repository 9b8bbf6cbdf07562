# A breach in a levee moved onto the dike beside it

**Found by:** independent testing of the fixes for structures, by a model. A fix had caused it.

**How it showed:** The levee stayed whole, and a dike of the terrain outside the box opened.

**Cause:** [A small box moved](breach-in-a-levee-on-a-dike-of-the-terrain-passes-half.md) onto any dike within a cell.

**Fix:** The levee must run on that dike, and the box must reach into the cell.

**Cost:** None.

**Test:** `tests/flood_physics/test_openings.py`.
