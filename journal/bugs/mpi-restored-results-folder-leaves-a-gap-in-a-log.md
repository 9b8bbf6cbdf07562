# An MPI job whose results folder was restored from a backup leaves a gap in its log

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A job was stopped twice, and `out/` was put back as it had been at the first stop. The resume ended with status 0, and the log lacked the rows between the two stops.

**Cause.** Only the notes told whether a disk had gone back, and they lay outside that folder. Any closed file that existed was trusted.

**Fix.** A file from an earlier run counts as an older version if its time is before the one that the save saw, or if it has only the beginning of the image's copy. It is then put back or named, as a removed one is, unless a later renaming or truncation by the job explains it, or a command was seen to leave it so. At first any later command was taken to explain it, even `true`. Now the job asks the user about a state that no command was seen to leave. A file that the user has edited stays as it is.

**Cost.** After a resume, one more look at each of the rank's files. A large closed file that a command replaced by an older one, long before the save, is named needlessly. `touch` lets the job go on.

**Limits.** A backup without time stamps goes unseen if the file was overwritten since, or the image has no copy. Files that the program had removed come back and stay.

**What failed.** Put back at the very start, the log still lost a row that had been written after the save: the notes called it done, so the replay left it out. The file now waits for the replay's end.

**Test.** `test_a_log_that_is_restored_without_the_notes_gets_no_gap` and those after it in `tests/mpi/test_mpi_ordeals.py`.
