# A wide pump at an angle reached across a dike of the terrain

**Found by:** reading the code, by a model.

**How it showed:** It drains less than it reports, as it [did at a levee](wide-pump-at-an-angle-pumps-the-sea-into-the-sea.md).

**Cause:** Strands keep their side only of drawn levees. Every worker lays them out, and only those nearby read the terrain.

**Fix:** The terrain is read along each end's row of strands. They move closer together to stay short of the first ridge of 0.3 m. A bank
that only rises is no ridge, or the strands around a sump would all crowd into it.

**Cost:** Each worker reads those cells, for pipes of more than one strand.

**Test:** `tests/flood_physics/test_drawn_structures.py`.
