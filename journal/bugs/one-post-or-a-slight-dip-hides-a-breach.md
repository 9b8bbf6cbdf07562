# One post or a slight dip hid a breach

**Found by** independent testing of the fixes for [junctions](side-street-dams-a-street-that-lies-off-the-grid.md) and [kerbs](houses-beside-a-road-dam-water-that-never-touches-them.md), by a model. They had caused it.

**How it showed.** With a post or a shed before it, or ground 8 cm higher to its sides, a breach passed up to 3 times the weir formula's flow.

**Cause.** One short line of sight made a junction, and any dip made a road.

**Fix.** A junction needs three short lines. A road must also fall toward the gap, since a gap holds back only fast water.

**Cost.** None. A breach at the foot of a sloping dip is still not seen.

**Test.** `Breach.IsSeenBehindAPostAndInADip` in `tests/flood_core/rough_ground_test.cpp`.

**Since 0.4.0** the rule that this entry describes is gone, with the scheme that needed it: see [the full equations](../flood-staggered.md).
