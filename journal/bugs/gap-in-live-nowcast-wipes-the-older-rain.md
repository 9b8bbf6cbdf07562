# A gap in a later rain grid wiped the older rain

**Found by:** independent testing of the forecast, by a model.

**How it showed:** 29 mm fell of 90.

**Cause:** A version replaced all from its first time to its last, and its gaps were dry.

**Fix:** Each unbroken run of a version's periods is laid over the older ones by itself.

**Cost:** None.

**Test:** `tests/flood_files/test_live_rain.py`, `test_a_gap_in_a_later_version_leaves_the_older_rain`.
