# A Python `break` forgot stores through a second name or a call

**Found by** independent testing of a fix, by a model.

**How it showed.** A solver's last superstep did `row = table[1]; row[0] = value`, or used `np.copyto`, `out=`, `fill` or `setattr`, and then
left by `break`. After one crash every answer was 0, with status 0.

**Cause.** Such a superstep [runs again](early-exit-forgotten-on-reentry.md) only if it may have stored something. In the body itself, only
stores that were surely no view's counted.

**Fix.** Any store of the body counts, as those of its callees did.

**Cost.** Most Python loops that `break` now keep their last superstep's views, within the same bound as in C++.

**Test.** `test_a_break_stores_again_by_a_second_name_or_a_call` in `tests/languages/test_python_loops.py`.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
