# `std::filesystem` listed a changed input folder unchecked

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** One pod saw four files and the other three.

**Cause.** Only `opendir` counted as a listing.

**Fix.** So do `fdopendir`, `scandir`, `glob`, `ftw`, `nftw` and `fts_open`. A program that makes the system call itself
is still not seen.

**Cost.** One more question to the agent for each listing.

**Test.** The cases "fdopendir", "scandir" and "glob" of `test_a_change_while_the_job_runs` in
`tests/faults/test_switched_files.py`.
