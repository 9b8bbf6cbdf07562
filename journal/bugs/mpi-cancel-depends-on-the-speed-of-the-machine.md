# Whether `MPI_Cancel` succeeds depends on how fast the ranks compute

**Found by** independent testing of MPI programs, by a model.

**How it showed.** 40 of 40 hints came in time with no work, and 4 with 3 ms of it.

**Cause.** `MPI_Cancel` showed whether a message had come, which the pacer's clock decided.

**Fix.** [Pacing is gone](mpi-wildcard-takes-later-messages-before-earlier-ones.md).

**Test.** `test_no_timing_shows_in_a_cancel` in `tests/mpi/test_mpi_corners.py`.
