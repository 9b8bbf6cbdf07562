# An input folder with a `lost+found` failed the job

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** "Permission denied", with no name.

**Cause.** The walk did not pass over folders that it could not read.

**Fix.** It does.

**Cost.** None.

**Test.** `PassesOverAFolderThatItCannotRead` in `tests/agent/input_checker_test.cpp`.
