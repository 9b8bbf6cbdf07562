# A chmod failed a job that had two modules of one file name

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** `land/utils.py` was said to be found in place of `ocean/utils.py`.

**Cause.** A newer ctime counted as a move.

**Fix.** That is no move if the same process has read the other too.

**Cost.** An agent remembers which modules each live process has read.

**Test.** `test_a_chmod_makes_no_namesake_a_new_version` in `tests/faults/test_found_files.py`.
