# A plain stop lost updates

**Found by:** independent testing of the forecast, by a model.

**How it showed:** One or two of 25 rows were gone after six stops.

**Cause:** The job steps on, and takes updates, while the save of a stop is written.

**Fix:** That of [resume-loses-a-live-update-that-was-taken](resume-loses-a-live-update-that-was-taken.md). It also answers the
lead that announced updates were missing from `forcing_used.csv` after random crashes and stops.

**Cost:** None more.

**Test:** `tests/flood_files/test_daily_cycle.py`, `test_updates_that_no_save_has_outlast_a_power_cut`.
