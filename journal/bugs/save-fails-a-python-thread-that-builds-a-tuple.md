# A save failed a Python thread that was building a tuple

**Found by** independent testing of recent fixes, by a model. No release had it.

**How it showed.** In a job with no fault and an open log, a helper thread got `SystemError: bad argument to internal function`.

**Cause.** The save held the list of `gc.get_objects()` while it flushed, and a flush lets other threads run. Python cannot shorten an unfinished tuple that has a second reference.

**Fix.** The save picks out the files, and drops the list before the first flush.

**Test.** `test_a_tuple_may_be_finished_during_a_flush`.
