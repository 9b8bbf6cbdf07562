# `MPI_Pack_size` wraps around, and a receive overwrites `MPI_ERROR`

**Found by** independent testing of MPI programs, by a model.

**How it showed.** `MPI_Pack_size` gave 505032704 for 4.8 GB, and an error field of 77 became 0.

**Cause.** A cast to `int`, and an assignment of the whole status.

**Fix.** All three counts go through one range check. Only an empty status, or one of several, gets its error field set.

**Test.** `test_the_answer`, case `counts_and_statuses`, in `tests/mpi/test_mpi_corners.py`.
