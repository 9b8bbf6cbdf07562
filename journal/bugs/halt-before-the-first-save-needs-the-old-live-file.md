# A halt before the first job save forgot the updates

**Found by** independent testing of the forecast, by a model.

**How it showed.** The same command ended with "the series starts after the start of the run" if the live file had only future
rows by then. If it covered the run, updates that it no longer held were lost.

**Cause.** With no save the job begins anew, and looked at its files afresh. `forcing_used.csv` had the rows, but the program
could not tell this start from that of a new job, or of `--start-over`, which must not take them.

**Fix.** Workers are told their job's id, and the forecast marks `so_far/` with it. A start that finds its own mark takes the
recorded rows again, as any resume does.

**Cost.** Three syncs at the start.

**Test.** `test_updates_outlast_a_power_cut_before_the_first_save` in `tests/flood_files/test_daily_cycle.py`.
