# Python's guard missed `out=` into a slice

**Found by** independent testing of the guard, by a model.

**How it showed.** Loops that break the rule on variables with `out=h[1:]`, `out=h[n]` or `np.add.at(h, ...)` gave wrong sums after a resume, with status 0.

**Cause.** The guard followed `out=` only to a whole name, and did not know a ufunc's `at`.

**Fix.** `out=h[i]` counts as `h[i] = ...` does, and `at` as `+=`, [unless it may be scratch](scratch-filled-by-a-call-refuses-the-resume.md).

**Cost.** Such programs get a warning, and fail after a rollback.

**Left open at the time,** as part of [the older bug](local-variable-of-a-loop-is-lost-silently.md): `h[n] = v` with another store to `h` after the loop, and `h[:] = now` after
a statement that reads `h`. A scratch buffer that is filled in part, or by a call that is given it, has the same bytecode. To refuse those would fail sound programs.

**Test.** The table in `test_a_variable_that_would_be_lost_is_named_at_once`, in `tests/languages/test_python_loops.py`, with two expected failures.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
