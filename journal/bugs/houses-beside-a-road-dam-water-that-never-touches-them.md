# Houses beside a road dammed water that never touched them

**Found by** independent testing of [the fix for breaches](breach-passes-too-much.md), by a model. That fix had caused it.

**How it showed.** A flow of 0.10 m between kerbs of 0.125 m stood up to 0.215 m deep between two houses, and flooded the pavements.

**Cause.** Ground that is even within 0.15 m counted as open, so the road between the houses was a gap.

**Fix.** Ground is not open if, over eight cells of the way, it falls toward the gap and its sides are 0.05 m higher on average (`lies_between_kerbs` in `apps/flood/core/gaps.cpp`). Bumps cancel out, and a kerb does not.

**Cost.** Water that stands well above such kerbs passes between the houses with no loss of head, as before that fix.

**Test.** `Breach.IsNotSeenBetweenHousesThatTheWaterNeverTouches` in `tests/flood_core/rough_ground_test.cpp`.

**Since 0.4.0** the rule that this entry describes is gone, with the scheme that needed it: see [the full equations](../flood-staggered.md).
