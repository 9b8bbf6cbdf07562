# A small breach in a thin oblique dike opens whole cells

**Open.**

**Found by:** drawn breaches, in independent testing by a model.

**How it showed:** Of 1,500 boxes of up to three cells each way, on dikes of the terrain one or two cells thick, 29 passed over 1.5 times the flow
of their length along the dike. One of 8 m by 31 m passed 69 m³/s for 16, as in 0.4.0.

**Cause:** The dike leaves such a box at its corners, so no side is seen to cut across it.

**Tried:** Narrowing all sides [shut some gaps](tight-breach-in-an-uneven-dike-stays-shut.md). A box that reaches well beyond both feet of the dike is narrowed.
