# Thin runoff on large cells read low (partly open)

**Found by** the control of the script for [lumped rain](lumped-rain-and-infiltration-bias-steady-discharges.md), which passes on `cd084d8`.

**How it showed.** On cells of 30 m, a line had 5% less than the rain above it with steps of 1 s, and 10% less with 0.5 s.

**Cause.** The flow that a face keeps is rounded, so it stops following once a step changes it by less than half a unit. That change goes with the step over the cell's size,
and the unit went with the step alone.

**Fix.** On cells of over 2 m the unit goes with both. Those two cases are now 1.3% and 0.3% low.

**Cost.** Digests change on such cells, and flows have a few more bits to send and save. See [the cost in all](../cost-of-the-fixes.md).

**Still open.** With steps of 0.1 s or less on those cells, the discharge is off by 4 to 7%. Such a step moves under five grains of depth, and the flow settles where that number rounds up or down.
[Finer rounding of a film's flow](thin-runoff-reads-low-with-the-chosen-step.md) does not cure it.

**Tried.** In the scalar scheme, a dither of up to half a grain, made from the step's time and added before the moved depth is rounded, brought all three steps of the test within 0.1%.
It is not in the product. It changes every face, could take more from a nearly dry cell than it holds, and was checked against no other test.

**Test.** `tests/flood/test_thin_runoff.py`, with an expected failure for 0.1 s.

**Closed in 0.4.0** by the staggered scheme, which replaced the rules and the expected failures above. `test_all_rain_above_a_line_crosses_it` passes with a step of 0.1 s too.
