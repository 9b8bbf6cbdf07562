# A moved rank fails when it removes a link to a large file, or names such a file by its whole path

**Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** After a drain, `remove("latest")` failed the job for lack of "0 bytes". So did removing or replacing a command's file by its absolute path, or asking for one that had been removed so. Release 0.4.0 did not do this.

**Cause.** `WrittenFiles::bring` followed links for calls that do not, and `last_status` did not know the other name. A removal by another path left the entry of what a command had made.

**Fix.** Both use one look-up, which follows a link only if the call does. A removal, rename or emptying ends the entry under the plain path too.

**Test.** The cases `relinks_its_latest_frame` and `clears_up_by_whole_paths` in `tests/mpi/test_mpi_ordeals.py`.
