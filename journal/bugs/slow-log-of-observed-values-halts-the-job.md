# A recovery halted while the observed values were on their way

**Found by** the simulator, with seed 30265670, within the promise: "no machine had the save that pod 0 needs".

**How it showed.** A spare took a seat whose program had observed a large value. The link from the partner was slow, and the job halted after the cut-off time.

**Cause.** Bytes of an image counted as progress for a seat's start, and those of its log of observed values did not.

**Fix.** Both do.

**Cost.** None.

**Test.** `WaitsForObservedValuesAsLongAsTheyAreComing` in `tests/protocol/machine_test.cpp`.
