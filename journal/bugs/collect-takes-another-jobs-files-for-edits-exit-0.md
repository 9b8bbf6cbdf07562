# Another job's files passed for edits

**Found by** independent testing of `--collect`, by a model.

**How it showed.** A trial replaced a stopped forecast's frames. The resumed forecast ended with status 0, and 9 to 12 frames of the trial.

**Cause.** Any unknown bytes in place of the winner's copy counted as an edit.

**Fix.** Bytes that another job has copied to that name count as stale. The job fetches its own again, or names the host that has lost them.

**Cost.** None.

**Test.** `AnotherJobsBytesAreNoEdit` in `tests/launch/collect_test.cpp`.
