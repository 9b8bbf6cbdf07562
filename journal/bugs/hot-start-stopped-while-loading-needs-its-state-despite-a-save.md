# A hot start that is stopped as it begins still needs its state

**Open.**

**Found by:** independent testing of the forecast, by a model.

**How it showed:** The job save of superstep 1 could not resume once the state was deleted.

**Cause:** The scenario's outline is shared at a boundary of the job, before the water is read.

**Tried:** Nothing was built. Without that boundary, every worker must read the scenario, or know beforehand that it is a hot start. A way
for a program to hold off its first save would be cleaner.

**Test:** none yet, since the moment is hard to hit.
