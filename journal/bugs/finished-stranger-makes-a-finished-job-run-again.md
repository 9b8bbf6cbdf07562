# A finished job ran again, because of one disk on which another program had finished

**Found by** the simulator, with seed 30137175: "the job resumed from superstep 0".

**How it showed.** The same command was given for a job that had finished. One host had the record of another finished job, with the same arguments.
The job ran from the beginning.

**Cause.** The two tied, since a changed program counts as the same job, and the higher run number won.

**Fix.** Of finished jobs that tie, the one with this very command wins.

**Cost.** None.

**Test.** `RunsNoFinishedJobAgainForADiskOnWhichAnotherProgramHasFinished` in `tests/protocol/planner_test.cpp`.
