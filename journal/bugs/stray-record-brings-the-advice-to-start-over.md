# Another job's record on one host brought the advice to start over

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** That would have discarded the real job.

**Cause.** As in [host-with-a-finished-job-wipes-a-saved-job](host-with-a-finished-job-wipes-a-saved-job.md).

**Fix.** See there. The refusal names the odd host.

**Cost.** None.

**Test.** `NeitherObeysNorTakesTheDiskOfAnotherJob` in `tests/protocol/planner_test.cpp`.
