# A tight breach in an uneven dike stayed shut

**Found by:** independent testing of [the fix for breaches in the terrain](breach-in-the-terrain-is-as-wide-as-whole-cells.md), by a model. That fix had caused it.

**How it showed:** A box of 200 m by 15 m on a dike of one cell of 25 m passed nothing, for 341 m³/s. So did some small boxes on oblique dikes.

**Cause:** A side that ran along the crest took a hump of 0.3 m for a dike across it, and walled those cells off from the river.
Two sides could also wall in the cell at their corner.

**Fix:** A side cuts a dike only if high ground goes on beside the box, and the foot is in the lower half of the dike. Corners stay open.

**Cost:** [Some small boxes](small-breach-in-a-diagonal-dike-opens-whole-cells.md) open whole cells, as in 0.4.0.

**Test:** `tests/flood_physics/test_drawn_structures.py`.
