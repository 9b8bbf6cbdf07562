# A wide pump at an angle pumped the sea into the sea

**Found by:** independent testing of the forecast, by a model.

**How it showed:** The polder lost 4,321 of the 7,200 m³ that were reported.

**Cause:** A strand was shifted aside before it was asked for its side of the levee.

**Fix:** Each end takes the nearest cell on the side of the stated point.

**Cost:** A job of 0.4.0 keeps its old ends, as its save has nodes there. In a hot start the moved strands begin empty.

**Test:** `tests/flood_physics/test_drawn_structures.py`.
