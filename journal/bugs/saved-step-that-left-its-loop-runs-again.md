# A saved superstep ran again if it had left its loop

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** The guarantees said that no saved superstep runs again. One that ended in `break` did, with the same values and no effects.

**Cause.** Its body is the only way to the place that it jumped to.

**Fix.** The promise now names that exception, and [`end_loop()`](../kept-variables.md#exits-never-drop-a-view) ends a loop without it.

**Test.** `EndLoop.KeepsNothingAndNeverRunsAgain` in `tests/worker/exit_test.cpp`.
