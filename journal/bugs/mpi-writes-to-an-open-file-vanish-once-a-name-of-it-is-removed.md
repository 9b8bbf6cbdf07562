# Writes to an open file vanish once one of its names is removed, or a rename onto it fails

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A scratch file, a linked result and a log all read back empty, with no fault.

**Cause.** Each descriptor got its own buffer, before the call's result was known and despite other links.

**Fix.** [An open file is now a node](mpi-random-file-calls-differ-from-the-kernels.md), which all descriptors share. It moves into the image only once its only name has gone, and if no other process has it open.

**Test.** `test_a_habit[names_go]` in `tests/mpi/test_mpi_as_the_kernel.py`.
