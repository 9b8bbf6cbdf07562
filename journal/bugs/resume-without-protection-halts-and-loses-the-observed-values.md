# A resume without protection halted, and the next one forgot the observed values

**Found by** independent testing of the core, by a model.

**How it showed.** After a power cut, a resume with `--protect off` halted because "no machine had the save". The next, protected resume printed 23 lines again with other values.

**Cause.** There were two. Without protection the root never fetched the last run's cause log, for which the workers waited. And a halt writes its origin again as a save of its own run, so the planner passed over every log of an earlier run. That could hit any resume that halted before its own log was on a disk.

**Fix.** An unprotected root fetches the log and hands it out, and writes none. Each plan notes the length of the log that it began with, as `output.inherited`, and that log or a shorter copy fits the run's saves. A longer one does not, since the run may have observed other values there. The planner also waits 3 s for late disks before it gives up observed values.

**Cost.** Those 3 s, in a resume that may differ without a flag.

**Test.** `test_a_resume_after_a_power_cut_goes_on_with_what_was_printed[no protection]`, `FirstMark.KeepsTheLogOfAResumeThatHaltedBeforeItHadItsOwn` and `Planner.WaitsForALateDiskBeforeItGivesUpObservedValues`.
