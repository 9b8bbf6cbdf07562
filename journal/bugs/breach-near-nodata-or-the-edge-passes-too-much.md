# A breach with NODATA or the grid's edge behind it passed too much

**Found by** independent testing of [the fix for corners](corner-of-the-grid-passes-for-a-breach.md), by a model. That fix had caused it.

**How it showed.** With a house of NODATA or an outflow edge nearer than the breach is wide, it passed 1.5 to 2.4 times the weir formula's flow.
A test that was written to guard this fix showed the opposite mistake: beside its bank, a river had a third of its flow in the last cells before an outflow edge.

**Cause.** Any wall on the way out made a corner, and nothing else did. But a river's own bank and the edge make one too.

**Fix.** A corner has a wall as one of its banks, ends at a bank of any kind, and does not widen before that. That must hold from every cell of the span.
The first form judged each cell alone, and independent testing by a model showed that a van behind a breach in a wall of NODATA then raised its flow by half.

**Cost.** None was seen. A breach in a levee of NODATA is still taken for a corner if the grid ends right at the levee's back.

**Test.** `Breach.IsSeenWithAHoleInTheTerrainBehindIt`, `IsSeenInAWallWithAVanInTheStreetBehindIt`, `IsSeenBeforeAnOpenEdge` and `IsNotSeenWhereARiverLeavesTheGrid` in `tests/flood_core/rough_ground_test.cpp`.
