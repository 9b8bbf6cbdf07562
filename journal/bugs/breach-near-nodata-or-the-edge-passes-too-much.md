# A breach with NODATA or the grid's edge behind it passed too much

**Found by** independent testing of [the fix for corners](corner-of-the-grid-passes-for-a-breach.md), by a model. That fix had caused it.

**How it showed.** With a house of NODATA or an outflow edge nearer than the breach is wide, it passed 1.5 to 2.4 times the weir formula's flow.
A test that was written to guard this fix showed the opposite mistake: beside its bank, a river had a third of its flow in the last cells before an outflow edge.

**Cause.** Any wall on the way out made a corner, and nothing else did. But a river's own bank and the edge make one too.

**Fix.** A corner has a wall as one of its banks, ends at a bank of any kind, and does not widen before that.

**Still open.** Independent testing by a model showed that a van behind a breach in a wall of NODATA raises its flow by half. Asking that every cell of the span
see a corner cured that (`98c7c7d`), but put a river that leaves the grid at 35 to 45 degrees off by -30% to +20% in depth, against 10%. Such rivers are commoner,
so it was undone. At 55 to 60 degrees they are up to 44% off in either form. The van is a case of `test_a_breach_is_told_from_other_gaps`, expected to fail.

**Cost.** None was seen. A breach in a levee of NODATA is still taken for a corner if the grid ends right at the levee's back.

**Test.** `Breach.IsSeenWithAHoleInTheTerrainBehindIt`, `IsSeenBeforeAnOpenEdge` and `IsNotSeenWhereARiverLeavesTheGrid` in `tests/flood_core/rough_ground_test.cpp`.

**Closed in 0.4.0** by the staggered scheme, which replaced the rules and the expected failures above. The tests are `Breach.PassesLessWithAVanInTheStreetBehindIt` and the seeded case `breach-nodata`.
