# Another program with the same time stamp ran beside the old one

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After one crash, the pods ran different builds.

**Cause.** The program was read again only if its mtime differed.

**Fix.** It goes through the same cache of digests as inputs, which compares the whole stamp.

**Cost.** The agent reads the program once more at its start, if it was built just then.

**Test.** `NoticesAnotherProgramWithTheSameTimeStamp` in `tests/agent/input_checker_test.cpp`.
