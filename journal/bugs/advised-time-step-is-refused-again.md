# The advised time step was refused again

**Found by** independent testing of the fix for fast flow, by a model.

**How it showed.** On a smooth chute the advice went 0.4, 0.43, 0.43 and so on.

**Cause.** It assumed a Froude number of at most 1.5.

**Fix.** It goes by the fastest current. That came with the
[chutes](supercritical-flow-breaks-into-false-surges.md#what-that-cure-broke-lakes-and-crests).

**Cost.** None.

**Test.** `RefusesALongStepWithOneThatDoes` in `tests/flood_core/step_test.cpp`.
