# One crash fails an OpenMP job whose threads print and flush progress dots

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The replay was called not deterministic, although every run printed the same bytes.

**Cause.** [An earlier fix](mpi-crash-doubles-the-lines-of-a-logging-thread.md) counted calls. One thread's `fflush` may carry another's bytes, so their number varies.

**Fix.** Writes take a turn for each byte, and a batch's syncs come after its writes.

**Cost.** None. Turns are now counted, where each was a value.

**Test.** The case `flushes_for_another_thread` in `tests/mpi/test_mpi_ordeals.py`.

**Left.** A thread that joins writes in a replay which first fell into two supersteps still fails the job.
