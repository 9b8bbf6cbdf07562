# `min` and `max` on an array dropped a NaN

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** Cells held 3.0 and -2.0 where the collectives gave NaN.

**Cause.** They were `std::min` and `std::max`, so the sign of a zero also followed the order of the writes.

**Fix.** Both use the collectives' rule, `extreme_of`.

**Cost.** Two more comparisons for each float.

**Test.** `MinAndMax.*` in `tests/worker/shapes_test.cpp`.
