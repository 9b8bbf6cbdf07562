# On a slow disk, a job that printed got no job saves

**Found by** independent testing of the core, by a model.

**How it showed.** With a line every 50 ms and syncs of 100 ms, there was no job save after 30 s, and `polder stop` took 84 s.

**Cause.** The root wrote its record every 50 ms for the mark of printed lines, whether or not the last was written. Saves wait in the same queue.

**Fix.** It writes no record for the mark while an earlier mark is unsynced. In the same run the job save was then 4 s old, and the stop took 2 s.

**Cost.** None.

**Test.** `RecordsPrintedLinesNoFasterThanItsDiskTakesThem` in `tests/protocol/machine_test.cpp`.
