# A backup unpacked over `--dir` resumed another program's save

**Found by** independent testing of backup, restore and upgrade, by a model. cd084d8 has it too.

**How it showed.** A job was stopped, backed up, and resumed with a bad patch. The old program and the backup were put back, without
clearing `--dir`. The plain command gave 18042 for 60, with status 0.

**Cause.** The restored records named the old program, and the patched run's files still lay beside them. The planner takes the
newest files, and compares the program only with the records.

**Fix.** A save of a later run than every record, in a folder that has a record, is refused unless `--accept-changed-program` is given.
The message says how to get either save. Passing over those files would have meant deleting the newer work.

**Cost.** Such a restore is refused even if the program never changed. Later files beside a damaged record still count, as before,
so there the program is compared only with the records that are left.

**Test.** `test_a_backup_copied_over_a_later_save_is_refused` in `tests/saves/test_whose_save.py`, for `--dir` and for the archive.

**Open.** If the record is damaged on every disk that holds the later files, the old program still resumes from them. One damaged record of three was refused.
`test_a_damaged_record_lets_no_backup_resume_a_later_program`, in the same file, is expected to fail.
