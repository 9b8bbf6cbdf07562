# A finished `MPI_Send` is never delivered while its sender sleeps, so the job hangs

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A task had not arrived after 29 boundaries.

**Cause.** The outbox left only at an MPI call that waits.

**Fix.** The host takes it at any boundary that makes no changes. That excludes a rank which has had threads: another might be in the middle of a send, and its sleeps pass no boundary anyway.

**Test.** `test_the_answer`, case `sends_and_sleeps`, in `tests/mpi/test_mpi_corners.py`.
