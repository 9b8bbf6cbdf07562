# A replayed static tool undid a pod-mate's later write

**Found by** independent testing, by a model.

**How it showed.** "hour 1" in place of "hour 3", with status 0.

**Cause.** The tool's write was not heard, so the mate kept its state.

**Fix.** The start of any program counts as a change.

**Cost.** After a crash, a stencil's whole pod starts again if a worker has started a program since its save.

**Test.** `test_a_child_that_is_not_heard_takes_the_survivors_back` in `tests/faults/test_shared_files.py`.
