# A second `take_over` denied a name that the save had

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A saved value was lost.

**Cause.** The first call ended the way back in, and only its answer was journalled.

**Fix.** Later calls are answered from the same predecessor, and every answer of a job that takes over is journalled.

**Cost.** None.

**Test.** `TakeOver.AnswersForSeveralNames` in `tests/worker/take_over_test.cpp`.
