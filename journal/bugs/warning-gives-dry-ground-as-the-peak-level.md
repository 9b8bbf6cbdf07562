# A warning gave dry ground as its peak

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A gauge in a breach peaked at 5 m at time 0.

**Cause:** The peak was taken over all reports, and a dry gauge has the level of its ground.

**Fix:** Only wet steps count.

**Test:** `tests/flood_files/test_high_water.py`.
