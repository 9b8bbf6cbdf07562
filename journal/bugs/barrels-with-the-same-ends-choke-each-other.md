# Barrels with the same ends choked each other

**Found by:** structures held against their formulas, by a model.

**How it showed:** On cells of 2 m, two barrels of 2 m passed 65% of their flow, and eight 21%.

**Cause:** All lay in one cell at each end.

**Fix:** Barrels that end in one cell lie side by side, as the strands of a wide one do. Ends that still share a cell share its gain.

**Cost:** A hot start that adds or removes a barrel can move the others, whose water on the way then leaves the balance.

**Test:** `tests/flood_physics/test_culverts.py`.
