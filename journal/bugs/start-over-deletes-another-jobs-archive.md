# `--start-over` deleted another job's save in a shared archive

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The refusal advised the flag, and did not name the archive.

**Cause.** The flag covered any job in the archive.

**Fix.** See [two-jobs-delete-each-others-archive](two-jobs-delete-each-others-archive.md). The refusal names the
archive.

**Cost.** With blank disks and other arguments, the archive has to be cleared by hand.

**Test.** `StartsOverWithoutTheArchiveOfAnotherJob` in `tests/protocol/planner_test.cpp`.
