# A scratch buffer that a call fills refused the resume

**Found by** independent testing of [the fix for `out=`](python-guard-misses-out-into-a-slice.md), by a model. That fix had caused it.

**How it showed.** `fill(b); np.add.at(b, i, v)` carries nothing over, but failed at a resume.

**Cause.** The new forms did not ask whether an earlier statement may have filled the buffer.

**Fix.** They ask, as `out=b` does. Output into a slice counts only if it also reads that slice.

**Cost.** None.

**Test.** The table in `test_a_variable_that_would_be_lost_is_named_at_once`, in `tests/languages/test_python_loops.py`.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
