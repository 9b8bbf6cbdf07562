# An MPI program's private files become readable to all, and a new file dates from 1970

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A file that was made under `umask(077)` had mode 0644, and dated from 1970.

**Cause.** A held creation was made under the mask of the boundary, and its status was invented.

**Fix.** It carries the mask of its call. Its status has that mode, and an observed time.

**Test.** `test_a_habit[modes]` in `tests/mpi/test_mpi_as_the_kernel.py`.
