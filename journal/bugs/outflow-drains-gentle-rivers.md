# An outflow drained gentle rivers

**Found by:** independent testing of the forecast, by a model.

**How it showed:** At a slope of 1 in 10,000, a river of 2 m stood 1.01 m deep at the edge.

**Cause:** The slope at an outflow was raised to at least 1 in 1,000.

**Fix:** The ground's own fall counts wherever there is one. Three of Newton's steps in place of one keep the edge cell's depth
independent of the step. An edge that is flat or rises still drains at 1 in 1,000, which the manual says.

**Cost:** None to speak of.

**Test:** `tests/flood_core/step_test.cpp`, `KeepsAGentleRiverAtItsNormalDepth`.
