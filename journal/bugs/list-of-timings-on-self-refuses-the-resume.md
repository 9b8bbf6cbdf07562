# A list of timings on `self` fails a resume (not changed)

**Found by** independent testing of a fix, by a model.

**How it showed.** `self.timings.append(...)` in a loop fails the resume, though nothing reads the list. `cd084d8` went on.

**Cause.** The [check of variables](python-variable-check-misses-common-loops.md) cannot tell a timing from a result that the
caller reads.

**Fix.** None. The loop warns when it starts, and `self._timings` is left alone. The changelog has that step. The message
named `self`, which nobody can rename. It now names `self.timings`.

**Cost.** None.

**Test.** The table in `test_a_variable_that_would_be_lost_is_named_at_once`.
