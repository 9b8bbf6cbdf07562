# A Python loop filled its caller's array, and lost that in silence

**Found by** independent testing of the Python interface, by a model.

**How it showed.** `self.series[step.number] = value`, `if hit: self.arrival = n` and `np.maximum(peak, x, out=peak)` each gave a wrong
result after one crash, with status 0 and no warning.

**Cause.** The [check of variables](local-variable-of-a-loop-is-lost-silently.md) took a store for scratch unless the same function read it after the loop,
and took every `out=` for a fresh value.

**Fix.** A store into an object from outside counts if the loop never reads it and the rest of the program does. An `out=x` or `x[:] =` that
also reads `x` is a sum, unless an earlier statement or a called function may have filled `x` (`python/polder/indirect.py`).

**Cost.** More programs that break the rule on variables get a warning, and fail after a rollback.

**Test.** `test_what_a_loop_leaves_for_its_caller_is_named`, and the table in `test_a_variable_that_would_be_lost_is_named_at_once`.

**Left open at the time,** as part of that bug: a store that the loop also reads looks like scratch, and a conditional one in a loop with an exit like the exit's own.
To refuse those would fail sound programs.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
