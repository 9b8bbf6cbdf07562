# A folder in parts could be rewritten unnoticed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After a resume, new parts came from rewritten files.

**Cause.** Only the folder's own time stamp was looked at.

**Fix.** Every file that is opened in it is held to the listing, and the last 64 again with each new part. If no worker
says what it opens, all files are.

**Cost.** The folder is walked when it is declared, and each file that is opened in it is looked at.

**Test.** `ReadsNoNewPartOfAFolderWhoseFileWasRewritten` in `tests/agent/input_checker_test.cpp`.
