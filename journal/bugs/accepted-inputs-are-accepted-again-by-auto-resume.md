# An automatic resume accepted an edit that nobody had accepted

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A third version of the file was used after a halt.

**Cause.** The flags stayed set for every attempt.

**Fix.** They are cleared once a run has begun. Copied files are taken as they are at the resume, however late the
program reads them.

**Cost.** A changed large file or library that the first attempt had not reached needs the flag again.

**Test.** `test_an_automatic_resume_accepts_nothing_further` in `tests/faults/test_remembered_versions.py`.
