# An inherited array kept stale halos

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** After a boundary, a halo showed 100 for a cell that held 105.

**Cause.** Halos travel only for arrays that are marked as changed, and `take_over` dropped those marks.

**Fix.** `inherit` marks the array.

**Cost.** None.

**Test.** `TakeOver.BringsHalosUpToDateAtTheFirstBoundary` in `tests/worker/take_over_test.cpp`.
