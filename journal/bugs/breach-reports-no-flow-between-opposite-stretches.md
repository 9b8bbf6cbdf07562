# A breach reported no flow between stretches that run opposite ways

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A breach on their joint passed 68 m³/s, and both it and the levee read 0.

**Cause:** Each stretch kept the sign of its own direction.

**Fix:** Stretches that are joined end to end take the sign of the greater part of their length.

**Cost:** Stretches that do not meet, or meet in threes, still have their own.

**Test:** `tests/flood_physics/test_openings.py`.
