# One crash fails a job whose structs' padding holds the pacer's clock readings

**Found by** independent testing of MPI programs, by a model.

**How it showed.** One crash failed the job as not deterministic.

**Cause.** The pacer freed its readings into the program's heap.

**Fix.** It wipes them first.

**Test.** `test_the_pacer_leaves_no_clock_in_freed_memory` in `tests/mpi/test_mpi_ordeals.py`.
