# A culvert went by the mound in its own cell

**Found by:** structures held against their formulas, by a model.

**How it showed:** Between two lakes, a drowned box of 4 m by 2 m passed 75% of the formula's flow on cells of 1 m, and 90% on cells of 5 m.

**Cause:** Its water must pass the faces of its cells. That lowers the inlet by a velocity head, and raises the outlet by three, since water arrives
at rest. The formula has those losses already.

**Fix:** Each end adds or subtracts that head, from the speeds on its faces, as far as its own flow explains them. The same box passes 93% to 107% at
0, 20 and 45 degrees.

**Cost:** Culverts that are about as wide as a cell or wider pass more. The test of drowned culverts now takes the fall between the lakes, and not
that between the two cells.

**Test:** `tests/flood_physics/test_culverts.py`.
