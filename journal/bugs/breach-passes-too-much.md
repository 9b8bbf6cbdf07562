# A breach with little or no sill passes too much (open)

**Found by** us, while checking the [fix for weirs](weir-passes-too-much.md).

**How it shows.** A lake 2 m deep runs through a gap of 1 or 5 cells onto a dry plain. With a sill of 1, 0.3, 0.1 and 0 m, the flow is 1.07, 1.3, 1.8 and 2.6 times
the weir formula's. Before that fix it was 1.07, 2.6, 2.6 and 2.6.

**Cause.** Without advection, water loses no level as it speeds up into a gap. Only a face that climbs has a crest, and its speed of approach is that of a channel of its own width.

**What we weighed.** A crest could go by the gap's width over the width before it. Every alley between two houses would then be a weir, also for water that arrives fast. That was not built.

**Test.** `test_a_breach_down_to_the_ground_passes_critical_flow` in `tests/flood/test_weir.py`, an expected failure.
