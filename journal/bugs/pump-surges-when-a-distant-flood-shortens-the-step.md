# A pump surged when the step shortened

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A pump of 2 m³/s gave 3.9 m³/s.

**Cause:** Water is on its way for a count of steps, so a long step's water left in a short one.

**Fix:** A signal carries its flow, in bytes that were zeros. The outlet gives at most 2% more than the greatest flow of the water that
waits.

**Test:** `tests/flood_physics/test_drawn_structures.py`.
