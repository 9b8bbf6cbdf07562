# A read-only shared mapping is accepted, and never sees later writes

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Ranks read 3, 3 and 3 for 3, 6 and 9.

**Cause.** The bytes were copied once.

**Fix.** The rank's own writes show at once, and others' after each exchange or command. That costs an `fstat` there, and a comparison of the whole mapping for 2 s after each change.

**Test.** `test_a_habit[mappings]` in `tests/mpi/test_mpi_as_the_kernel.py`.
