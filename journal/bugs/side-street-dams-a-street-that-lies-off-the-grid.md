# A side street dammed a street that lies off the grid

**Found by** independent testing of [the fix for breaches](breach-passes-too-much.md), by a model. That fix had caused it.

**How it showed.** A steady flow of 0.42 m stood 0.62 m deep at the mouth of a dead end, in a street at 33 degrees to the grid.

**Cause.** The side street passed for open ground. The one line that looked for a street opposite met a corner.

**Fix.** From the gap's middle, all lines of sight within 45 degrees are measured. If one is twice as long as three others, it is a junction (`is_junction` in `apps/flood/core/gaps.cpp`).

These are the worst depths of 24 junctions, 3 to 10 cells wide and at 7 to 41 degrees, over those of a plain street:

| rule | worst |
|---|---|
| before | 1.46 |
| three more lines straight ahead | 1.29 |
| following the street opposite along its middle | 1.20 |
| a wall on a diagonal that is nearer than the one ahead | 1.20 |
| any wall on a diagonal, which would also rule out a river's far bank | 1.05 |
| the lines of sight | 1.03 |

**Cost.** A breach with a large building close before it is no longer seen. With [the rule for kerbs](houses-beside-a-road-dam-water-that-never-touches-them.md),
Merewether is 0.053 m from TUFLOW for 0.054 m, in 20,750 chosen steps. Twenty breaches of 3 to 20 cells at 0 to 45 degrees pass what they did. Steps are untouched.

**Test.** `Breach.IsNotSeenAtAJunctionOfStreetsOffTheGrid` in `tests/flood_core/rough_ground_test.cpp`.

**Since 0.4.0** the rule that this entry describes is gone, with the scheme that needed it: see [the full equations](../flood-staggered.md).
