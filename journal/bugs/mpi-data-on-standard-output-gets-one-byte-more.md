# Data that an MPI program writes to standard output gets one byte more

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A raster of 1,000 bytes had 1,001.

**Cause.** Only whole lines could be printed.

**Fix.** A rank's last piece carries a mark (`model/open_line.hpp`), for which the tally leaves out the newline.

**Test.** `test_a_habit[bytes_on_output]` in `tests/mpi/test_mpi_as_the_kernel.py`.
