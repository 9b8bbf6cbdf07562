# A crash doubles or loses the lines that a background thread appends

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A log of 20,000 lines had 20,042 or 19,921.

**Cause.** The thread's writes fell into other supersteps in the replay, which compared only the number of changes.

**Fix.** In a program with threads, each call on a file takes a turn, which is observed. A replay grants it only in the same superstep, and ends that once all turns are taken. The sizes of a batch are compared too. Such a program now observes a few bytes at each exchange. The first version waited for that comparison as if a thread owed it.

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `logs_in_a_thread`, in `tests/mpi/test_mpi_ordeals.py`.
