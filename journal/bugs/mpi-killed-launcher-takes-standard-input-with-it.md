# A killed `--local` launcher takes an MPI program's standard input with it

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Rank 0 could not read `/proc/PID/fd/0`.

**Cause.** Workers were given the launcher's descriptor.

**Fix.** Each agent opens it, and offers its own.

**Test.** `test_standard_input_outlives_the_launcher` in `tests/mpi/test_mpi_ordeals.py`.
