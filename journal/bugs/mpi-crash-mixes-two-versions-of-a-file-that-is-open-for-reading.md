# After a crash, one open file gives half of one version and half of the next

**Found by** independent testing of MPI programs, by a model.

**How it showed.** One descriptor gave half of one delivery and half of the next, with status 0.

**Cause.** A new process opened the path again, and checked only files that were open at the save.

**Fix.** [An open file is now a node](mpi-random-file-calls-differ-from-the-kernels.md), which a new process finds by its identity. Another file in its place must hold what the replay has read. A version that an outsider has replaced ends with the crashed process, so the job then names the file.

**Test.** `test_one_open_file_never_gives_two_versions` in `tests/mpi/test_mpi_ordeals.py`.
