# A low sill backed a river up by a velocity head

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A weir of 5 cm lifted a river by 43 cm.

**Cause:** The formula took the approaching water for still.

**Fix:** The upper head includes the speed at which water runs at the wall. That makes up for the weir's loss at most, or a coefficient
above 1.705 would drive the river.

**Cost:** Weirs in fast water pass more.

**Test:** `tests/flood_physics/test_drawn_structures.py`.
