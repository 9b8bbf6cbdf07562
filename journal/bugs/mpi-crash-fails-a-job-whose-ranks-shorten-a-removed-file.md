# One crash fails a job whose ranks share a removed file, if one has shortened it

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The job failed, since the machine lacked "the 10 bytes that it had".

**Cause.** Each rank knows such a file by a pin of its own, and only a note with the same path could explain a shorter file.

**Fix.** A note with the file's identity explains it too.

**Cost.** None.

**Test.** The case `shortens_a_removed_file` in `tests/mpi/test_mpi_ordeals.py`.
