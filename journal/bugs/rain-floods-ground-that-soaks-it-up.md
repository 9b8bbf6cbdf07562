# Rain flooded ground that soaks it up

**Found by:** independent testing of the forecast, by a model.

**How it showed:** 50 mm/h on ground that takes 60 mm/h left a valley 33 mm deep.

**Cause:** Rain fell in every step, and infiltration acted in every eighth.

**Fix:** Infiltration and rain grids act in every step. Catching up by amount would be faster, but needs the greatest rate of the
whole grid, and leaves a sawtooth.

**Cost:** By the shares in [flood-forcing.md](../flood-forcing.md), 13 to 63% of a step for a grid and about 50% for infiltration,
where they were 2 to 12% and 9%.

**Test:** `tests/flood_core/step_test.cpp`, `GroundThatTakesAllTheRainStaysDry`.
