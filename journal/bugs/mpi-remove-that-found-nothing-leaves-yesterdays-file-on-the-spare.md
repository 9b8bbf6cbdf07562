# A rank that has made sure that its file is gone appends to yesterday's after a move

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** The collected file had yesterday's warning above today's, with status 0.

**Cause.** Only a removal that succeeded was remembered.

**Fix.** One that finds nothing is remembered too.

**Cost.** One synced note for each such name.

**Test.** `test_a_name_that_was_absent_when_the_rank_removed_it` in `tests/mpi/test_mpi_ordeals.py`.
