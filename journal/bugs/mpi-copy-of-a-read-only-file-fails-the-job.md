# Copying a read-only file fails the job of any user but root

**Found by** independent testing of MPI programs, by a model.

**How it showed.** `copy_file` of a file of mode 0444 failed the job.

**Cause.** Each batch opened the path anew, so its mode applied again.

**Fix.** [An open file is now a node](mpi-random-file-calls-differ-from-the-kernels.md). A new process lifts the owner's bits for the moment of opening.

**Test.** `test_a_habit[modes]` in `tests/mpi/test_mpi_as_the_kernel.py`.
