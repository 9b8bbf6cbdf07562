# When one rank has a segmentation fault, 297 of rank 0's 300 lines are never shown

**Found by** independent testing of MPI programs, by a model.

**How it showed.** 3 of 300 lines appeared before the job failed. On one pod, up to 11 were missing.

**Cause.** Lines wait in their rank for the job's boundary, and the agents kill the workers of a failed job. And a worker's death failed the job at once, where a failure that a worker reports waits for the lines before it. That held for programs in every language.

**Fix.** A rank tells its agent of each write to standard output, and an agent shows what is still unprinted when the job fails. A death waits for earlier lines as any failure does.

**Cost.** One message to the agent for each write to standard output. A job that fails by a death may take up to 10 s longer to end.

**Test.** `test_a_crash_of_the_program_loses_no_line_of_another_rank` in `tests/mpi/test_mpi_corners.py`.

**Considered.** Passing boundaries after the signal, as an abort does, would make a sick machine's crash part of the job's history.
