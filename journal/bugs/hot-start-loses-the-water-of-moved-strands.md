# A hot start lost the water of moved strands

**Found by:** independent testing of [the fix for wide pumps](wide-pump-crosses-a-dike-of-the-terrain.md), by a model. That fix had caused it.

**How it showed:** A state of 0.4.0 had 400 m³ in its pipes, and the hot start began with 260.

**Cause:** A state knows a strand by its cells, and those near a dike had moved.

**Fix:** If more of a state's parts have the names of 0.4.0's strands than of the present ones, it is read by those.

**Test:** `tests/flood_physics/test_drawn_structures.py`.
