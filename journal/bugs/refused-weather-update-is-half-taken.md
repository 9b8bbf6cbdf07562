# A refused update of weather was half taken

**Found by:** independent testing of the forecast, by a model.

**How it showed:** New `u10` and old `v10` made a calm.

**Cause:** Each feed was taken or refused alone.

**Fix:** The feeds of one file are read together, and once more if there is news. A refusal or a difference drops all of it. So two parts of
a wind cannot come from two versions either.

**Test:** `tests/flood_files/test_live_grids.py`, and `Deliveries` in `tests/flood_core`.
