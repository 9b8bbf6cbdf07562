# A forecast moved its own input away

**Found by** independent testing of the forecast, by a model.

**How it showed.** With `initial_depth` in `--out`, one crash failed the run. A series called `discharges.csv` there was deleted.

**Cause.** A run sets the last one's results aside at its start, and only a state and a record were guarded.

**Fix.** A run is refused if any file that its scenario names is one that results replace.

**Cost.** Such a run needs another `--out`.

**Test.** `test_a_run_refuses_to_replace_a_file_that_it_reads` in `tests/flood_files/test_daily_cycle.py`.
