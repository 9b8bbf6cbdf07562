# Random file calls of an MPI program give other results than the kernel's

**Found by** independent testing of MPI programs, by a model.

**How it showed.** 38 of 100 short random programs got other results than under MPICH.

**Cause.** An open file was only its path, so links, renames and modes each needed an imitation.

**Fix.** `FileNodes` has one node for each open file, with a real descriptor, and held changes belong to the node. A new process finds the file by its handle. The first version trusted that under any name, and the test of snapshots failed: a restore in place had put another file's content into the inode. After a new run has begun, another name now counts only if a note explains it. Each `open` costs a few more system calls.

**Test.** `test_random_calls` and `test_random_calls_through_faults` in `tests/mpi/test_mpi_as_the_kernel.py`.
