# A breach in a dike of the terrain is as wide as whole cells

**Open.**

**Found by:** reading the code, by a model.

**How it showed:** A box of 30 m on cells of 25 m opens 50 m.

**Cause:** A cell has one height.

**Tried:** Nothing was built. Faces could be throttled where the cells are too wide. Where they are too narrow, more cells must sink, which
changes the nodes by which saves and states know a breach.

**Test:** `tests/flood_physics/test_drawn_structures.py`, as an expected failure.
