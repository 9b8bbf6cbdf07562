# `--start-over` deleted another user's save from a shared archive

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The second user could not read the archive's record. Their job ended with status 0, and the first one's only save was gone.

**Cause.** Beside a record that could not be read, the flag allowed deleting every file.

**Fix.** That permission is deleted. Beside such a record, the names of the files tell their jobs. The planner retires those that a disk or `--dir` knows, and
refuses if any other is left.

**Cost.** An archive with a damaged record, whose job no disk knows, must be cleared by hand.

**Test.** `test_start_over_spares_an_archived_save_whose_record_it_cannot_read` in `tests/saves/test_halted_saves.py`.
