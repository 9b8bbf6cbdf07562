# The frames from before an upgrade had no dates

**Found by:** independent testing of upgrades, by a model.

**How it showed:** Six of 15 dates were NaT, so xarray could choose no frame by its date.

**Cause:** Only new frames got a date.

**Fix:** The next frame that is shown copies each missing date from the store's `time`.

**Cost:** One look at each date's file in each run.

**Test:** `tests/flood/test_old_readings.py`.
