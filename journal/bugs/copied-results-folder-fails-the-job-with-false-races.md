# A results folder that was copied or restored fails the job with races that never were

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After a stop, the launcher's folder was replaced by a copy of itself. The resume ended with status 1, "something wrote to a result", and a `.polder-raced` file for each recent replacement.

**Cause.** A displaced file counted as unchanged only with its old inode and time.

**Fix.** When it is dropped, another inode with the same bytes counts too. The check at the swap itself is as strict as before.

**Cost.** None.

**Test.** `ReplacementTest.ACopyOfTheWholeFolderIsNoWrite` in `tests/launch/collect_test.cpp`.
