# A culvert that could take more than its ditch brought pulsed

**Found by:** independent testing of the fixes for structures, by a model. A fix had caused it.

**How it showed:** A steady 3 m³/s passed as pulses of 0 to 5.7, and the greatest depth above rose by up to twice.

**Cause:** [The velocity head at its inlet](culvert-goes-by-the-mound-in-its-own-cell.md) grew as that cell ran dry. A dry cell then set the flow to
0, as it always had with an `invert` under the ground.

**Fix:** That head is at most half the depth, and a cell that the last step emptied still passes on what arrives.

**Cost:** None.

**Test:** `tests/flood_physics/test_culverts.py`.
