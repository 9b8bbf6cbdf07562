# A longer run after an early halt lost its live updates

**Found by** independent testing of the forecast, by a model.

**How it showed.** 30,000 m³ for 10,000, or a failure at every start.

**Cause.** With no save, any change made a new job, even an accepted one. The forecast then cleared its record away.

**Fix.** An accepted change of inputs keeps the job.

**Cost.** None.

**Test.** `test_updates_outlast_a_longer_run_before_the_first_save` in `tests/flood_files/test_daily_cycle.py`.
