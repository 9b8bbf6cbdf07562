# A steady, fast flow among buildings never settled

**Found by** independent testing of the fix for fast flow, by a model.

**How it showed.** 46 cells swung by up to 0.12 m under a constant inflow.

**Cause.** Not traced.

**Fix.** With the [chutes](supercritical-flow-breaks-into-false-surges.md#what-that-cure-broke-lakes-and-crests), the same case
swings by 0.1 mm.

**Cost.** As for the chutes.

**Test.** `test_a_fast_flow_among_buildings_settles` in `tests/flood/test_steep_slope.py`.
