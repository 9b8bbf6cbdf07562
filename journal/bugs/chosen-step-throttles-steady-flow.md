# The chosen step backed up steady flow

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Water stood 24% too deep behind a weir, and 26% in a diagonal ditch.

**Cause:** The survey took the lesser of a cell's flows over the greatest of three depths, and so missed what the cap tests.

**Fix:** The kernel reports just what the cap tests: a face's flow over the depth of the cell that gives it.

**Cost:** Shorter steps where there are weirs and brinks.

**Test:** `tests/flood_core/step_test.cpp`, `TheChosenOneDoesNotBackUpAWeir`.
