# A link to inputs among the results gives status 1

**Found by** independent testing, by a model.

**How it showed.** `results/inputs` led to a disk with a `lost+found` that the user could not read. Each run ended with status 1.

**Cause.** All behind a new link was taken for the job's, also what could not be listed.

**Fix.** A folder outside that cannot be listed, and has not changed since the run began, is no failure. A file behind a link to an outside folder is
left alone if it has not changed since the job came to that host. So inputs are not copied, and need not be readable. A name that this host
has collected before stays due, or the launcher would keep another file under it.

**Cost.** A program that picks an earlier job's results by a link to their folder does not get them copied. A link to a file does that.

**Test.** `AClosedFolderAmongLinkedInputsIsNoFailure` and the two after it in `tests/launch/collect_test.cpp`.
