# Programs that use only listed calls fail to build, since `mpi.h` lacks standard datatypes

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Four names were undeclared.

**Cause.** They had been left out.

**Fix.** They are there, and `MPI_SHORT_INT` has two blocks. The optional `MPI_COMPLEX32` is still absent.

**Test.** `test_the_answer`, case `rare_types`, in `tests/mpi/test_mpi_corners.py`.
