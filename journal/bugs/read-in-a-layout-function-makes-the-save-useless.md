# A read in a layout function made every save useless

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** After a crash the job failed with "took another path", and so did each resume.

**Cause.** `relayout` called the function as an effect, which the way back in skips. What it had read stayed in the journal.

**Fix.** It is called on the way back in too. That also mends the saves that had failed.

**Cost.** None.

**Test.** `Reentry.CallsALayoutFunctionAgain` in `tests/worker/exit_test.cpp`, and the random programs.
