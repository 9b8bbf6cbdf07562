# One crash after a program has read an older file and replaced it fails the job and its resume

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The job and its resume asked for a file that the program itself had replaced.

**Cause.** Of an older file only a digest was kept, and a replay looked only at the path.

**Fix.** A replay also tries the links and the overwritten bytes in the notes, until the digest matches.

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `replaces_restart` and `overwrites_restart`, in `tests/mpi/test_mpi_ordeals.py`.
