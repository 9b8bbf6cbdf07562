# After one rank renames a file, what other ranks write to it goes into another file

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Frames had the previous frame's data, with no fault.

**Cause.** Each batch opened the path anew.

**Fix.** [An open file is now a node](mpi-random-file-calls-differ-from-the-kernels.md). Writes go through its descriptor, and the notes get its present name.

**Test.** `test_a_habit[another_rank_renames]` in `tests/mpi/test_mpi_as_the_kernel.py`, and `test_the_answer_is_that_of_a_calm_run`, case `writes_what_another_renamed`, in `tests/mpi/test_mpi_ordeals.py`.
