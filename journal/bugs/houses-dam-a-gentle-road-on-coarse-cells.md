# Houses dammed a smooth, gentle road

**Found by** independent testing of [the fix for fine cells](houses-dam-a-road-again-on-fine-cells.md), by a model. That fix had brought it to cells of over 2 m.

**How it showed.** With n = 0.012 and a slope of 0.0014, a flow of 0.120 m stood 0.142 m deep between two houses that it never touched.

**Cause.** A road had to fall by 0.0015, as slower water is not held back by a gap. But smooth ground is fast on less.

**Fix.** The least slope is at most 5.5 n squared. There, water as deep as a kerb of 0.15 m reaches a crest's limit. Nothing changes for an n of 0.017 or more.

**Cost.** On smoother ground, a breach at the foot of a dip is missed from that gentler slope on.

**Test.** `Breach.IsNotSeenBetweenHousesOnASmoothAndGentleRoad` in `tests/flood_core/rough_ground_test.cpp`.
