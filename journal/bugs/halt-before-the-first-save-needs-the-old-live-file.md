# A halt before the first job save forgets the updates (open)

**Found by:** independent testing of the forecast, by a model.

**How it showed:** The same command ends with "the series starts after the start of the run" if the live file has only future rows
by then. If it covers the run, updates that it no longer holds are lost.

**Cause:** With no save the job begins anew, and looks at its files afresh.

**Fix:** None yet. `forcing_used.csv` has the rows, but the program cannot tell this start from that of a new job, or of
`--start-over`, in the same `--out`, which must not take them. It needs the job's identity from the runtime. Meanwhile `--repeat`
or a live file with all rows gets the run going.

**Cost:** None.

**Test:** `tests/flood_files/test_daily_cycle.py`, `test_updates_outlast_a_power_cut_before_the_first_save`, expected to fail.
