# A replay gives one OpenMP thread the bytes that another read from another file

**Found by** independent testing of MPI programs, by a model.

**How it showed.** 392 of 400 stations had another's value.

**Cause.** Observed values were handed out in order of arrival.

**Fix.** Each is keyed by its question, such as file, offset and size. With threads, a batch is sorted by path.

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `reads_in_threads`, in `tests/mpi/test_mpi_ordeals.py`.
