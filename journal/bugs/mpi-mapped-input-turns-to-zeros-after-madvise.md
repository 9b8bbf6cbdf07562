# A file that an MPI program has mapped turns to zeros after `madvise(MADV_DONTNEED)`

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The second pass over a mapped input summed to 0.

**Cause.** The mapping was anonymous memory, and nothing remembered its file.

**Fix.** `MappedFiles` keeps the node, and reads it again after `MADV_DONTNEED` or a growing `mremap`.

**Test.** `test_a_habit[mappings]` in `tests/mpi/test_mpi_as_the_kernel.py`.
