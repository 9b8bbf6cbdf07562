# A greater dry depth stopped the count of time flooded

**Found by:** independent testing of the forecast, by a model.

**How it showed:** 607 s for 4,207 s, and other values on other shapes.

**Cause:** A hot start keeps the earlier `arrival_depth`. Cells between that and the new `dry_depth` rested, and were not recorded.

**Fix:** A cell rests only below both depths.

**Test:** `tests/flood_files/test_high_water.py`.
