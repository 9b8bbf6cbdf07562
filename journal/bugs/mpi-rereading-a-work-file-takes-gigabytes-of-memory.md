# An MPI program that rereads a work file of 8 MiB takes gigabytes of memory

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A machine with 11 MiB of state passed 2,100 MiB.

**Cause.** Every read of a file that the job had written was kept until a job save.

**Fix.** Bytes that are kept for a second time go into the image, up to 256 MiB, and later reads keep their digest. The same run now takes 458 MiB. Taking them from the notes was rejected, since another host lacks those. Reads of ever new bytes are still all kept.

**Test.** `test_equal_reads_are_kept_once` in `tests/mpi/test_mpi_ordeals.py`.
