# Houses dammed a road again on fine cells

**Found by** independent testing of [the fix for dips](one-post-or-a-slight-dip-hides-a-breach.md), by a model. That fix had caused it.

**How it showed.** On cells of 0.25 m, a flow of 0.100 m stood 0.155 m deep between two houses.

**Cause.** The least fall of a road was counted for each cell.

**Fix.** It is a slope, which gives the same on cells of 2 m.

**Cost.** It [dammed a smooth road on coarse cells](houses-dam-a-gentle-road-on-coarse-cells.md).

**Test.** `Breach.IsNotSeenBetweenHousesThatTheWaterNeverTouches` in `tests/flood_core/rough_ground_test.cpp`.

**Since 0.4.0** the rule that this entry describes is gone, with the scheme that needed it: see [the full equations](../flood-staggered.md).
