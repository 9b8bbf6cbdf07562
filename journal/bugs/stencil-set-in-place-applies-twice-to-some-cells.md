# `own(step).set` applied its formula twice to some cells

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** Adding 1 to 10000 cells gave 10400, or 11200 on four machines.

**Cause.** The first and last runs of a row overlap the aligned ones, and a slice of `own` has one buffer.

**Fix.** In place, `set` takes the plain loop.

**Cost.** One comparison for each row.

**Test.** `Own.SetsEachCellOnceInPlace` in `tests/stencil/promises_test.cpp`.
