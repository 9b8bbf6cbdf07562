# One crash fails a job whose threads remove absent files, or make folders that are there

**Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** The replay of an OpenMP loop of `unlink` or `mkdir` ended as "not deterministic". Release 0.4.0 did not do this.

**Cause.** All findings answered one question, so a thread got another's, and that one then asked for none.

**Fix.** The question names its path, and each such call asks it.

**Test.** The case `makes_sure_in_threads` in `tests/mpi/test_mpi_ordeals.py`.
