# A wide pump at an angle reaches across a dike of the terrain

**Open.**

**Found by:** reading the code, by a model.

**How it showed:** It drains less than it reports, as it [did at a levee](wide-pump-at-an-angle-pumps-the-sea-into-the-sea.md).

**Cause:** Strands keep their side only of drawn levees. Every worker lays them out, and only those nearby read the terrain.

**Tried:** Nothing yet.

**Test:** `tests/flood_physics/test_drawn_structures.py`, as an expected failure.
