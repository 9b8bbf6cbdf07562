# After a full disk before the first job save, the same command doubles an MPI program's appends

**Found by** independent testing of MPI programs, by a model.

**How it showed.** 20 steps left 30 lines, with status 0.

**Cause.** A job that failed with no job save counted as over, so the same command began another, which knew nothing of the notes.

**Fix.** A failure over an `Obstacle`, such as a failed write, is recorded as resumable. At first the protocol looked for ", and resume" in the message. Clearing `finished` was not enough: the planner also infers it from `has_failed`.

**Test.** `test_a_full_disk_before_the_first_job_save_doubles_nothing` in `tests/mpi/test_mpi_ordeals.py`.
