# An edit by `system()` is silently undone when the rank moves to another host

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The program read `dt = 60` after `sed` had made it 5.

**Cause.** The image's copy knew nothing of commands.

**Fix.** [Each save compares the copies with the disk](mpi-file-of-several-ranks-is-put-back-with-zeros.md).

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `edits_by_command`, in `tests/mpi/test_mpi_ordeals.py`.
