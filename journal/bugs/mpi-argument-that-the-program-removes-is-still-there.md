# A file in an MPI program's arguments is still there after the program has renamed or removed it

**Found by** independent testing of MPI programs, by a model.

**How it showed.** An increment was applied ten times, with no fault.

**Cause.** The agent went on handing out its copy of an input that the job had removed.

**Fix.** A removal or a renaming counts as a write.

**Test.** `test_a_habit[argument_is_removed]` in `tests/mpi/test_mpi_as_the_kernel.py`.
