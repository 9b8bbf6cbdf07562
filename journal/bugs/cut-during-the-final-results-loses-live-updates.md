# A power cut while the final results appear, before any job save, loses the live updates

**Found by** independent testing, by a model.

**How it showed.** The trigger: an update is taken. The power fails after the final results have removed `so_far/`, and before the
job has finished. The same command is given again. Expected, and what came: the same forecast. The first version's rows are
dropped, and the update counts from time 0, with no word. With only future rows in the live file, every run fails (seed 77002 of a
random campaign).

**Cause.** apps/flood/output/bulletins.cpp, `mark_of`: the job's mark lies in `so_far/`, which result_files.cpp:215
(`clear_unasked`) removes. `are_of` then calls the folder another job's, so meetings.cpp `next_news` passes over its
`forcing_used.csv`.

**Fix.** The mark is an empty folder in `--out` itself, and stays after the final results if the scenario has a live file. Any
other run's results remove it. Three more faults lay beside this one:

- A resume with a save trusted any `forcing_used.csv`, also on a host where another job had left one. One with another job's mark is now passed over.
- All runs in one process had the number 0, so one that followed a failed run took that run's rows for its own. Each now draws a number.
- An editor that died between taking an update and announcing it never did. Its replay now does, if the record lacks the rows.

With a separate `--out` on each host, a resume whose rank 0 is on another host cannot see the record. It takes the live file as it is then, and
says so. That stays: the new hosts may be none of the old, so only a job save for each update would reach them.

**Cost.** A hidden, empty folder stays in `--out`.

**Test.** `test_updates_outlast_a_power_cut_among_the_final_results` and the three after it, in `tests/flood_files/test_daily_cycle.py`.
