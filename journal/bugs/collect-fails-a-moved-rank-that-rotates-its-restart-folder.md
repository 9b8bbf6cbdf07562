# Under `--collect`, a moved rank cannot rename a folder that is not collected

**Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** After a drain or a crash, `rename("restart", "older")` failed the job. Release 0.4.0 did not do this.

**Cause.** The rank knew only that some folder was collected.

**Fix.** The agent tells it which, and only a rename into that folder needs the large files.

**Test.** `test_one_that_is_not_collected_is_renamed_without_them` in `tests/launch/test_mpi_collected.py`.
