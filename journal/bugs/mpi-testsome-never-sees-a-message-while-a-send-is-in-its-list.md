# Polling with `MPI_Testsome` moves no message while a send is in its list

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Workers polled for 20 s, and never heard the halt.

**Cause.** A send is done at once, so the test succeeded and passed no boundary.

**Fix.** After 256 tests, cancels or waits for any request, a rank passes one.

**Test.** `test_the_answer`, case `polls_beside_a_send`, in `tests/mpi/test_mpi_corners.py`.
