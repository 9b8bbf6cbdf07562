# The chosen step held a flash flood back

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A wave of ten minutes peaked 52% too deep.

**Cause:** Currents were surveyed only in a period's last state. Meanwhile the cap of a quarter cell held them back.

**Fix:** The kernel returns the fastest current of every face in every step, as it would be without that cap, and the review goes
by it.

The seeded test first compared discharges at the very same times. Where a front passed the line just then they differed by up to
half the peak, while peak depths agreed to 1%: the front was a step early or late. It holds each discharge against the finer run's
within one chosen step.

**Cost:** Test 4 takes 20,640 steps for 13,861, with the same gauges to a millimetre. Its test's bound on the steps went from
16,500 to 21,500: the longer steps cannot carry its fastest current.

**Test:** `tests/flood_core/step_test.cpp`, `TheChosenOneAgreesWithOneTenTimesShorter`.
