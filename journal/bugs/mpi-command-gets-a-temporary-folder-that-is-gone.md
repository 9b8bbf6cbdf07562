# After a resume, commands get the first run's `TMPDIR`, although it is gone

**Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** `system("mktemp")` failed. Release 0.4.0 did not do this.

**Cause.** Commands got all of the first run's variables.

**Fix.** `TMPDIR`, `XDG_RUNTIME_DIR`, `SSH_AUTH_SOCK` and `KRB5CCNAME` keep the present run's values if the old ones name no file.

**Test.** `test_a_command_outlives_the_first_runs_temporary_folder` in `tests/mpi/test_mpi_ordeals.py`.
