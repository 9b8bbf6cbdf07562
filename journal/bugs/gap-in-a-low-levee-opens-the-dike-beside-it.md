# A gap in a low levee opened the dike beside it

**Found by:** independent testing of the fixes for structures, by a model. A fix had caused it.

**How it showed:** An unbroken dike with a broken bank 13 to 18 m behind it leaked in 5 layouts of 20, on cells of 25 m.

**Cause:** [An opening](opening-between-two-levees-is-as-wide-as-whole-cells.md) took a face that the dike had too.

**Fix:** It takes only a face of one of its own two lines, which no other line has.

**Cost:** Such a gap stays shut.

**Test:** `tests/flood_physics/test_openings.py`.
