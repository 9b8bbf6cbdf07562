# A deterministic program with OpenMP and `system()` does not survive a crash

**Found by** independent testing of MPI programs, by a model.

**How it showed.** One crash failed the job as not deterministic.

**Cause.** `system()` returned with a boundary still due, which the next call of any thread then passed.

**Fix.** With threads, it passes that boundary first.

**Test.** `test_the_answer_is_that_of_a_calm_run`, case `commands_beside_openmp`, in `tests/mpi/test_mpi_ordeals.py`.
