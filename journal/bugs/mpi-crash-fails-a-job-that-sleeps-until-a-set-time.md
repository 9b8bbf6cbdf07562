# One crash fails an MPI job that sleeps until a set time

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The replay was called not deterministic.

**Cause.** Long sleeps pass a boundary, and the length of this kind came from a clock that was not observed. In a replay the moment was past.

**Fix.** That reading is observed.

**Cost.** One observed value for each such sleep.

**Test.** The case `sleeps_until_a_set_time` in `tests/mpi/test_mpi_ordeals.py`.
