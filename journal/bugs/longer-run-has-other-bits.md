# A lengthened run had other bits than a long one

**Found by:** independent testing of the forecast, by a model.

**How it showed:** With `time_step = 0.7`, or with infiltration, most cells differed by up to 0.2 mm.

**Cause:** A step's length and the phase of lumped forcing were counted back from the end of the run.

**Fix:** Given steps count forward, and only the run's last may be shorter. Nothing is lumped.

A run that was stopped within its last period still learnt its new duration only after that short step, and had written a frame for it. So a period now ends
just before the last step, except in a job that an earlier release began. A run with chosen steps still keeps a frame at its old end, with that time.

**Cost:** One more meeting of all machines in a run with a given step.

**Test:** `tests/flood_core/step_test.cpp`, `GivenOnesDoNotDependOnTheDuration`, and `HasTheBitsOfALongOneThoughItIsLengthenedInItsLastPeriod` in `forecast_test.cpp`.
