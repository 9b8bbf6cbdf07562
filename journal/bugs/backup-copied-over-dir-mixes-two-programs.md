# A backup unpacked over `--dir` resumed another program's save

**Found by** independent testing of backup, restore and upgrade, by a model. cd084d8 has it too.

**How it showed.** A job was stopped, backed up, and resumed with a bad patch. The old program and the backup were put back, without
clearing `--dir`. The plain command gave 18042 for 60, with status 0.

**Cause.** The restored records named the old program, and the patched run's files still lay beside them. The planner takes the
newest files, and compares the program only with the records.

**Fix.** A save of a later run than every record, in a folder that has a record, is refused unless `--accept-changed-program` is given.
The message says how to get either save. Passing over those files would have meant deleting the newer work.

The first fix left out files whose record is damaged or missing, since a job must resume from those. So with every such record damaged, the old program still
resumed from them. A file's label now has `made_with`, a digest of its run's fingerprint, and there the save is taken only if that is the command's own.
The new run is then numbered after the files' run.

**Cost.** A restore over sound records is refused even if the program never changed. Files of earlier releases have no `made_with`, so they need the flag
if no record of their run is left.

**What that missed.** Independent testing of that, by a model, showed that a patch in an imported module or a named input passes, since the fingerprint has neither.
The label would have to name the last run that accepted a change. That was not tried.

**Tests.** In `tests/saves/test_whose_save.py`, `test_a_backup_copied_over_a_later_save_is_refused`, for `--dir` and for the archive, and
`test_a_damaged_record_lets_no_backup_resume_a_later_program`. Also `Planner.TakesFilesBesideLostRecordsOnlyIfTheSameProgramMadeThem`.

**Fix, in 0.4.0.** Such files are [a second history](../one-chain.md), which takes `--resume-from` as well as the flag. A label names its run's parent only if the run accepted no change of any kind, and
only then is the save taken beside lost records. The test's case of a module passes, and the planner's test is now `Chains.OtherwiseTheyAreASecondTipWithAnUnknownProgram`.
