# One crash after Fortran's `close(status='delete')` of a large file fails the job and its resume

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The job and its resume failed over a file that the program never read.

**Cause.** gfortran unlinks before it closes. The whole file was then read into memory, and a replay could not do that again.

**Fix.** [An open file is now a node](mpi-random-file-calls-differ-from-the-kernels.md). One of over 16 MiB stays on its disk, as a link among the notes, and is read only on demand.

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `deletes_as_fortran_does`, in `tests/mpi/test_mpi_ordeals.py`.
