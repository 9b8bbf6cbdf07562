# A forecast moved its own input away

**Found by** independent testing of the forecast, by a model.

**How it showed.** With `initial_depth` in `--out`, one crash failed the run. A series called `discharges.csv` there was deleted.

**Cause.** A run sets the last one's results aside at its start, and only a state and a record were guarded.

**Fix.** A run is refused if any file that its scenario names is one that results replace.

We weighed letting it run. But its final results would overwrite its input, so a crash among them could not be replayed, and
the same command would give another forecast each time. That is unsafe, and the refusal comes before anything is moved.

**Cost.** Such a run needs another `--out`.

**Test.** `test_a_run_refuses_to_replace_a_file_that_it_reads` in `tests/flood_files/test_daily_cycle.py`.
