# Cells that were changed through `own()` after `wait()` read as stale for good

**Found by** independent testing of the stencil library, by a model.

**How it showed.** Six boundaries later, `get_box` summed to 6300 and the cells to 1800.

**Cause.** Only taking a view marked the published copy as stale, and `wait()` renewed that copy.

**Fix.** A field with a writable view counts as about to change after each boundary of that superstep.

**Cost.** One more copy of the field, until the job's next boundary. A save in between holds it too.

**Test.** `OwnViews.ThatChangeCellsAfterAWaitShowToReadsFromTheNextBoundaryOn` in `tests/stencil/own_views_test.cpp`.
