# Python's check of variables missed plain loops

**Found by** independent testing of the Python interface, by a model.

**How it showed.** `x.dt = 1; x.time += x.dt`, `hits[0] = hits[0] + 1`, a global that only a function reads, and a list that was
an argument each gave a wrong result after a resume, with status 0.

**Cause.** One plain store made a whole object count as scratch. And only reads in the loop's own function made a variable outlive
the loop.

**Fix.** Attributes are followed one by one, and a store that reads its own target is a change. Reads by the module's functions
count where those are named. What a loop adds to an object from outside its function outlives it.

**Cost.** More programs that break the rule on variables fail after a rollback, in place of going on.

**Test.** The table in `test_a_variable_that_would_be_lost_is_named_at_once`, and its two neighbours in
`tests/languages/test_python_loops.py`.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
