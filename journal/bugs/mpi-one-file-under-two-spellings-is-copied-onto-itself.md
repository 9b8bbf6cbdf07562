# One file under two spellings passes for two, so a program that guards against that empties its input

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A guarded copy emptied its own source.

**Cause.** `st_ino` was a digest of the path as spelt.

**Fix.** It comes from the file's identity, as an observed value. An open file keeps its number on another disk.

**Test.** `test_a_habit[two_spellings]` in `tests/mpi/test_mpi_as_the_kernel.py`.
