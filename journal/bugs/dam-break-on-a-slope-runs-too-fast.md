# A dam break on a slope runs too fast (open)

**Found by** independent testing of the fix for fast flow, by a model.

**How it shows.** A lake of 10 m that breaks onto a slope of 5% reaches 38 m/s with n of 0.03, and 57 m/s with 0.02. A scratch solver of the full equations has 12 and 14 m/s.
Even with no friction, Ritter's front has only 27 m/s after those 15 s. So the flood arrives too early, and stands too deep near the dam.

**Cause.** On a chute, water takes its normal speed within a cell. Water 10 m deep would need over a kilometre for that.

**What we weighed.** None of these was built.

- The speed of the face upstream is beyond a step's reach. A field of speeds in the cells would carry it, but saves and hot starts have none.
- A limit by a fixed run-up, such as 400 m, makes steady, deep flows on long chutes too deep.
- A limit by the loss of depth downhill holds a front back, which [made surges](supercritical-flow-breaks-into-false-surges.md) before.

**What failed.** We put upwind advection into a scratch copy of the scalar loop, after Stelling and Duinmeijer, with no crests and with the whole inertia. Its four variants
conserved momentum, or energy where water speeds up, with or without the viscosity and the cap. All passed this bug's test and the breach's, and all failed those of weirs and of fronts. With energy, no viscosity and the cap at a Froude number of 4:

| | with advection | limit |
|---|---|---|
| a channel of 4 cells at an angle, whose depth is 2 m | 2.54 m | 2.34 m |
| flow over a levee, as a share of the formula's | 1.8 and 1.9, and 35 up a gentle ramp | 1.05 |
| a front's peak over its final depth | 1.25 | 1.1 |
| overshoot in a valley's hollows | 0.28 | 0.05 |
| Merewether's step of 0.05 s | refused after 19 s | |

It also needs a reach of two cells. It was one short trial, and the 35 may be a fault of ours at the held level. It does not show that advection cannot work.

**Test.** `test_a_dam_break_is_no_faster_than_with_no_friction` in `tests/flood/test_steep_slope.py`, an expected failure.

**Closed in 0.4.0** by the staggered scheme, which replaced the rules and the expected failures above. `test_a_dam_break_is_no_faster_than_with_no_friction` passes, as does the seeded case `dam-on-slope`.
