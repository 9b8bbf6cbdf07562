# An open barrier made a hole in the levees that it joined

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A barrier across an oblique river flooded the land behind its levees in 17 of 40 runs, and in 28 if it was drawn a cell into them.

**Cause:** The stairs of lines that meet often share a face, and a gate replaced any levee there.

**Fix:** It replaces only a levee that runs within 45 degrees of it.

**Cost:** None.

**Test:** `tests/flood_physics/test_openings.py`.
