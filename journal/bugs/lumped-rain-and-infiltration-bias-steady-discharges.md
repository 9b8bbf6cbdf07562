# Lumped rain and infiltration biased discharges

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Steady runoff was 19% too low from a rain grid, and 18% too high with infiltration.

**Cause:** Both acted in every eighth step, and each report fell on the same tooth of the saw.

**Fix:** Both act in every step.

**Cost:** As for [rain-floods-ground-that-soaks-it-up](rain-floods-ground-that-soaks-it-up.md).

**Test:** `tests/flood_core/step_test.cpp`, `SteadyRunoffIsWhatFallsAndDoesNotSoakAway`.
