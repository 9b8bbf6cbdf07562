# A small breach in a thin oblique dike opened whole cells

**Found by:** drawn breaches, in independent testing by a model.

**How it showed:** Of 1,500 boxes of up to three cells each way, on dikes of the terrain one or two cells thick, 29 passed over 1.5 times the flow of
their length along the dike. One of 8 m by 31 m passed 69 m³/s for 16, as in 0.4.0.

**Cause:** The dike leaves such a box at its corners, so no side is seen to cut across it.

**Fix:** If no side does, and the high cells of the box part two stretches of low ground, the faces towards one share the length of the dike in the
box. Narrowing all sides had [shut some gaps](tight-breach-in-an-uneven-dike-stays-shut.md).

**Cost:** Each worker reads the terrain around the box.

**Test:** `tests/flood_physics/test_drawn_structures.py`.
