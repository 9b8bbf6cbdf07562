# A drowned culvert can feed a seiche

**Open.**

**Found by:** drawn culverts, in a test that a model wrote.

**How it showed:** In a small basin whose sides reflect all waves, a seiche of 15 s grew to 9 cm in 25 minutes. The mean flow was within 10%
of the formula.

**Cause:** The outlet's level is heard a round trip late, so the flow gives some waves energy.

**Tried:** Gains of 0.1 to 1. The lowest lets a pit overshoot.

**Test:** `tests/flood_physics/test_drawn_structures.py`, as an expected failure.
