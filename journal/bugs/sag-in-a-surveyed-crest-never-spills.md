# A sag in a surveyed crest never spilled

**Found by:** independent testing of the forecast, by a model.

**How it showed:** On cells of 50 m, water 0.25 m over the lowest point of a crest spilled nothing at three offsets of five.

**Cause:** Each face's part of a segment had one height.

**Fix:** A sloping part is cut into steps of 4 cm, at most 16 of them.

**Cost:** Each step adds to the face's work in a time step.

**Test:** `tests/flood_physics/test_openings.py`.
