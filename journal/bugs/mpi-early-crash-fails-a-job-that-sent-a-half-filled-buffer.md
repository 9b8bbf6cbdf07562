# One early crash fails a job that has broadcast a short text in a long buffer

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A replay from superstep 0 failed as not deterministic.

**Cause.** The dynamic loader left readings of the processor's clock on the stack.

**Fix.** The host clears the unused stack once the libraries are loaded.

**Test.** `tests/mpi/test_mpi_unused_memory.py`.
