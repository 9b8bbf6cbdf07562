# One crash after a step that updates 600 tiny files fails the job

**Found by** independent testing of MPI programs, by a model.

**How it showed.** The replay failed at the 512th of 600 files.

**Cause.** The budget for kept reads was charged with each buffer's size.

**Fix.** It is charged with the bytes that were read.

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `updates_tiny_files`, in `tests/mpi/test_mpi_ordeals.py`.
