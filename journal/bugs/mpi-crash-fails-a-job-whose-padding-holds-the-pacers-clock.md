# One crash fails a job whose structs' padding holds the pacer's clock readings

**Found by** independent testing of MPI programs, by a model.

**How it showed.** One crash failed the job as not deterministic.

**Cause.** The pacer freed its readings into the program's heap.

**Fix.** The pacer is deleted. An earlier fix had it wipe its readings.

**Test.** `test_no_clock_lingers_in_freed_memory` in `tests/mpi/test_mpi_ordeals.py`.
