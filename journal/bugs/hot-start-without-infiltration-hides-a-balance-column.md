# A hot start hid the earlier run's infiltration

**Found by:** independent testing of the forecast, by a model.

**How it showed:** The columns left 32 m³ of 256 unexplained, and `error` said 0.

**Cause:** The column depended on this run's scenario alone.

**Fix:** It is also written if the state has any infiltration.

**Cost:** None.

**Test:** `tests/flood_files/test_daily_cycle.py`, `test_the_balance_keeps_the_infiltration_of_an_earlier_run`.
