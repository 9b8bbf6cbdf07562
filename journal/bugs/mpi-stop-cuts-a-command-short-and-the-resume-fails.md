# `polder stop` cuts a `system()` command short, and the resume then fails

**Found by** independent testing of MPI programs, by a model.

**How it showed.** One stop in seven could not be resumed.

**Cause.** A worker began a command after the stop's save, and the halt killed it.

**Fix.** [A minder runs each command](mpi-command-of-over-two-minutes-fails-the-job.md), so it ends by itself, and the resume takes its status.

**Test.** `test_a_command_outlives_its_worker` in `tests/mpi/test_mpi_ordeals.py`.
