# A given step held a river back, silently

**Found by:** independent testing of the forecast, by a model.

**How it showed:** With `time_step = 1.5` a river of 1 m stood 1.41 m deep, with status 0.

**Cause:** A given step was checked against the waves alone.

**Fix:** The run stops at the first face whose current the step would hold back, and names a step that allows for the fastest
current of twice that depth. Synthetic problems are exempt: they forecast nothing, and have no step that a user could shorten.

**Cost:** Scenarios whose step was too long stop. So does a resume of one, which must start over.

**Test:** `tests/flood_core/step_test.cpp`, `AGivenOneThatHoldsACurrentBackIsRefusedWithOneThatDoes`.

**Since 0.4.0** the rule that this entry describes is gone, with the scheme that needed it: see [the full equations](../flood-staggered.md).
