# A tight box on an oblique dike opens too few cells, or too many

**Found by:** structures held against their formulas, by a model.

**How it showed:** On cells of 25 m, boxes drawn tightly round 35 to 80 m of a dike of the terrain, one cell thick and 20 or 45 degrees off the grid,
passed 0.52 to 1.32 of the flow of that length. A levee on the dike makes no difference.

**Cause:** The ground sinks only in the cells whose centres the box holds, and a box that is narrower than the dike's stair misses some.

**Tried:** A box that holds none [now moves onto the dike](breach-in-a-levee-on-a-dike-of-the-terrain-passes-half.md), and faces that are
[too long are narrowed](small-breach-in-a-diagonal-dike-opens-whole-cells.md). Sinking more cells was put off, since saves and states know a breach by its cells.
A box that reaches a cell beyond both feet of the dike passes the flow of its width.

**Fix:** [Every cell that the box touches sinks](../flood-weirs-and-breaches.md), and the faces on one side share the dike's length. A job that has begun keeps its cells.

**Test:** `tests/flood_physics/test_openings.py` and `test_structures_anywhere.py`.
