# A resume lost updates that had been announced

**Found by:** independent testing of the forecast, by a model.

**How it showed:** After two updates and a power cut, 17.7 mm fell of 77.7, with status 0.

**Cause:** The rows were only in the state of the job, and a resume looked at the file afresh.

**Fix:** `forcing_used.csv` is synced before an update is announced. After a resume, rank 0 reads it. If it begins with the rows
of the save, the rest are taken again at their own times, before any file is looked at, and stay in the file meanwhile. So rows
and frames up to the last update come out as they were shown. That needs rank 0 to see the same `--out`. An update that is new
after the resume may still count from before the last row that was shown.

**Cost:** Two syncs for each update.

**Test:** `tests/flood_files/test_daily_cycle.py`, `test_updates_that_no_save_has_outlast_a_power_cut`.
