# `polder check` missed a variable that the last superstep set

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** The check passed, and after a crash the job printed 0 for 300.

**Cause.** No rollback started from the end of the job's last loop.

**Fix.** [One now does](../what-check-compares.md#it-missed-the-last-loop), for every loop.

**Test.** `test_check_finds_the_mistake_and_passes_its_cure` in `tests/faults/test_lost_variables.py`.
