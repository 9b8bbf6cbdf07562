# A restart fails if the program renames an old log before its loops

**Found by** independent testing of the fixes to written files, by a model.

**How it shows.** A program renames `table` to `table.old` if it exists, and then keeps a new `table` open. A restart fails with "a replay needs table as it was". Nothing is lost.

**Cause.** The way back finds the job's own table, and so takes a branch that the first execution did not.

**Fix.** The table is [part of the rank's state](../own-files.md), so the way back renames only a shadow of it.

**Test.** `test_an_old_log_may_be_renamed_before_the_loops` in `tests/faults/test_resumed_files.py`.
