# A lengthened run had other bits than a long one

**Found by:** independent testing of the forecast, by a model.

**How it showed:** With `time_step = 0.7`, or with infiltration, most cells differed by up to 0.2 mm.

**Cause:** A step's length and the phase of lumped forcing were counted back from the end of the run.

**Fix:** Given steps count forward, and only the run's last may be shorter. Nothing is lumped. A run that is stopped within its
last period learns its new duration only after that short step, so its bits may still differ if the step does not divide the old
duration.

**Cost:** None.

**Test:** `tests/flood_core/step_test.cpp`, `GivenOnesDoNotDependOnTheDuration`.
