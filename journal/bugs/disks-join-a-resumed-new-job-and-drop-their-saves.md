# Disks with a job save joined another job that had run more often

**Found by** independent testing of the core, by a model.

**How it showed.** The same command ran on empty hosts and was resumed once. The old hosts came back, joined, and
dropped save 2050.

**Cause.** A disk refused to join only if its run number was at least the plan's. The simulator cleared such disks
itself.

**Fix.** See [host-with-a-finished-job-wipes-a-saved-job](host-with-a-finished-job-wipes-a-saved-job.md). A disk joins
another job only if the plan lists its job as retired. The simulator's user clears a disk only when a refusal asks for
it.

**Cost.** See there.

**Test.** `NeitherObeysNorTakesTheDiskOfAnotherJob` in `tests/protocol/planner_test.cpp`, and `sim/check/resumes.hpp`.
