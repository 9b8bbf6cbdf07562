# A superstep that had left its loop saw its own boundary's writes after a crash

**Found by** independent testing of the stencil library, by a model.

**How it showed.** It returned 33 for 30, with status 0.

**Cause.** The copy of what `own()` showed was made lazily, and writes landed at `wait()` without making it.

**Fix.** Landing writes makes the copy first. The superstep may also read after the `wait()`, so the field is copied again then, and the way back in shows each copy at its time. The new part follows the old form, so earlier saves open.

**Cost.** Two copies of a field, in a superstep that takes `own()` and then calls a `wait()` at which writes land.

**Test.** `OwnViews.ShowTheSameCellsAgainBeforeAndAfterWritesHaveLanded` in `tests/stencil/own_views_test.cpp`.
