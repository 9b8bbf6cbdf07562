# A steady, fast flow among buildings never settled

**Found by** independent testing of the fix for fast flow, by a model.

**How it showed.** 46 cells swung by up to 0.12 m under a constant inflow.

**Cause.** Not traced.

**Fix.** With the [chutes](supercritical-flow-breaks-into-false-surges.md#what-that-cure-broke-lakes-and-crests), the same case
swung by 0.1 mm. The [viscosity](hollows-overshoot-and-slosh.md) brought back 26 mm in six cells at a Froude number of 3, and none with a much shorter step.
It now leaves more of the step to fast water, and 5 mm are left. We think that the limit of a chute, which follows two depths at once, is near its own stability there.

**Cost.** As for the chutes.

**Test.** `test_a_fast_flow_among_buildings_settles` in `tests/flood/test_steep_slope.py`.

**Since 0.4.0** the rule that this entry describes is gone, with the scheme that needed it: see [the full equations](../flood-staggered.md).
