# After an upgrade, a job that had failed on a touched file never resumed

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** The refusal stayed when the time stamp was put back.

**Cause.** A save of format 2 has no listing. The one taken in its place left that file out, for good.

**Fix.** A file that such a listing lacks is judged by its time stamp, as in `cd084d8`.

**Cost.** None.

**Test.** `HoldsAFileThatALateListingLeftOutToItsTimeStamp` in `tests/agent/input_checker_test.cpp`.
