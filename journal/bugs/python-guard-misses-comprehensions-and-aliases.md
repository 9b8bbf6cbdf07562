# Python's check of variables missed comprehensions and second names

**Found by** independent testing of the Python interface, by a model.

**How it showed.** `[work(step) for step in job.supersteps(300)]` had 204 items after a resume, with status 0. So it was with `sum` of a generator,
`for each in lists: each.append(v)` and `row = sums[0]; row += v`.

**Cause.** The [check](local-variable-of-a-loop-is-lost-silently.md) went by the names that a body stores to.

**Fix.** A comprehension's value counts if it is used, and so does that of `sum`, `list` and the like. A change through a name that the body
binds to an attribute or an item counts for the object that it came from (`python/polder/indirect.py`).

**Cost.** Such programs get a warning, and fail after a rollback.

**Test.** `test_what_a_loop_leaves_for_its_caller_is_named`, and the table in `test_a_variable_that_would_be_lost_is_named_at_once`.

**Left open at the time,** as part of that bug: what a called function changes, such as a generator of random numbers that was seeded before the loop, and an item
whose index is a variable, which may be a copy.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
