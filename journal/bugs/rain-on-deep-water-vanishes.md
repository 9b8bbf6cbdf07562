# Rain on deep water was rounded away

**Found by:** independent testing of the forecast, by a model.

**How it showed:** 50 mm of rain raised a lake 20 m deep by nothing.

**Cause:** Water came in grains of 2^-21 m, which are finer than floats from 8 m on.

**Fix:** A cell's grain is the spacing of floats at its depth. Rain, inflows and infiltration round their running totals to it,
and faces and outflows what they move.

**Cost:** A few more operations for each face, and for each cell with rain.

**Test:** `tests/flood_core/step_test.cpp`, `LosesNothingOnDeepWater`.
