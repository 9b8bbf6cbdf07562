# A dam break on a slope runs too fast (open)

**Found by** independent testing of the fix for fast flow, by a model.

**How it shows.** A lake of 10 m that breaks onto a slope of 5% reaches 38 m/s with n of 0.03, and 57 m/s with 0.02. A scratch solver of the full equations has 12 and 14 m/s.
Even with no friction, Ritter's front has only 27 m/s after those 15 s. So the flood arrives too early, and stands too deep near the dam.

**Cause.** On a chute, water takes its normal speed within a cell. Water 10 m deep would need over a kilometre for that.

**What we weighed.** None of these was built.

- The speed of the face upstream is beyond a step's reach. A field of speeds in the cells would carry it, but saves and hot starts have none.
- A limit by a fixed run-up, such as 400 m, makes steady, deep flows on long chutes too deep.
- A limit by the loss of depth downhill holds a front back, which [made surges](supercritical-flow-breaks-into-false-surges.md) before.

**Test.** `test_a_dam_break_is_no_faster_than_with_no_friction` in `tests/flood/test_steep_slope.py`, an expected failure.
