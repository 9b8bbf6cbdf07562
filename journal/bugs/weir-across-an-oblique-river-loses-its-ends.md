# A weir across an oblique river loses its ends

**Found by:** independent testing of the forecast, by a model.

**How it showed:** On cells of 25 m, weirs across 14 oblique rivers of 61 to 145 m passed 0.70 to 1.20 of the flow of the river's width.

**Cause:** The first or last face of the weir often lies between the river and its bank, and its length passes nothing. Length that is drawn
inside the bank counts if its face is wet.

**Tried:** Where a line meets a higher levee of another section, each part of its length now goes to a face on its own side. The terrain has no
line to tell the sides by. Moving all blocked length would suit a weir that is drawn from bank to bank, but give two cells too many to one that
is drawn a cell into each, as the manual advises.

**Fix:** The open faces [share the length between the banks](../flood-weirs-and-breaches.md). An end counts in full unless the centre of a high cell lies before it.

**Test:** `tests/flood_physics/test_openings.py` and `test_structures_anywhere.py`.
