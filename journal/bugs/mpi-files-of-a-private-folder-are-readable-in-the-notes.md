# Any user can read the files that an MPI program replaces in a private folder

**Found by** independent testing of MPI programs, by a model.

**How it showed.** Another user read an earlier restart file.

**Cause.** The notes had mode 0755, and lay above the private folder.

**Fix.** Notes and what is set aside have mode 0700. Those of 0.4.0 get it when they are opened.

**Test.** `test_notes_are_private` in `tests/mpi/test_mpi_ordeals.py`.
