# `polder check` missed hidden state in loops of round lengths

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** 49 rollbacks all restored to the start of an inner loop.

**Cause.** Saves and kills came at fixed intervals, in step with the loops.

**Fix.** Saves come at an interval that shares no factor with the number of supersteps, and after every one in a short
program. Kills come at uneven gaps, and after the first save in each loop and in each doubling of its length
(`src/agent/drill/rollback_picker.cpp`). So a short loop in a long program is tried too. A check with no rollback is refused.

**Cost.** More saves and rollbacks.

**Test.** `test_check_restores_into_every_loop` in `tests/faults/test_drill_and_check.py`.

At first a kill came as soon as one worker reached the boundary, and the forecast then failed the check once: a result file was
missing. By the code, rank 0 had been cut off while it published, and was then handed the first run's observation that it had succeeded.
A kill now waits for the pod's last worker, and that round is never completed.
