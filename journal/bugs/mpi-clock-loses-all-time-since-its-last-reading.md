# After a drain or resume, an MPI program's clocks lose all time between two readings

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A loop of 6 s took 0 s by `MPI_Wtime`.

**Cause.** A new process set its lead at the first reading, which so equalled the last.

**Fix.** A save holds each clock's present value, and the lead is set at the restore.

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `times_itself`, in `tests/mpi/test_mpi_ordeals.py`.
