# A failed forecast's tables stood beside older rasters

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Today's gauges showed 2.81 m beside yesterday's raster of 0.14 m, and yesterday's state.

**Cause:** A new run replaced the tables at its start, and all else at its end.

**Fix:** A new run moves a finished forecast's files into `previous_forecast/`, which its final results remove. The launcher's
copy under `--collect` is not set aside.

**Cost:** None.

**Test:** `tests/flood_files/test_daily_cycle.py`, `test_a_failed_forecast_leaves_none_of_the_last_one_beside_its_tables`.
