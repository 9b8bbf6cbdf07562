# A shut barrier leaked where a lower levee met it

**Found by:** independent testing of the fixes for structures, by a model. A fix had caused it.

**How it showed:** A quay of 1 m that met a barrier of 5 m let the sea through in 3 layouts of 10. An open gate whose only face was a wing wall's
passed nothing.

**Cause:** [The levee that a gate meets](open-barrier-makes-a-hole-in-the-levee-that-it-joins.md) took their shared face, whatever its height.

**Fix:** That face has the higher of both at each time. A gate with only one face keeps it.

**Cost:** Such a gate, when open, can still open the levee that it meets.

**Test:** `tests/flood_physics/test_openings.py`. None covers the gate with one face.
