# A power cut while the final results appear, before any job save, loses the live updates (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: an update is taken. The power fails after the final results have removed `so_far/`, and before the
job has finished. The same command is given again. Expected, and what came: the same forecast. The first version's rows are
dropped, and the update counts from time 0, with no word. With only future rows in the live file, every run fails (seed 77002 of a
random campaign).

**Cause.** By reading: apps/flood/output/bulletins.cpp, `mark_of`: the job's mark lies in `so_far/`, which result_files.cpp:215
(`clear_unasked`) removes. `are_of` then calls the folder another job's, so meetings.cpp `next_news` passes over its
`forcing_used.csv`.

**Fix.** None yet. An idea: keep the mark outside `so_far/` until the job is known to have finished, or for good; or make sure of
a job save before the final results once an update has been taken.

**Cost.** None.

**Test.** An expected failure in `tests/flood_files/test_daily_cycle.py`.
