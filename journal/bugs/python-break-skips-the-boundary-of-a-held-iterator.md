# `break` did not pass the boundary if the iterator had a name

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** After `break` from `pairs = zip(job.supersteps(), loads)`, a sum was that of the superstep before.

**Cause.** The boundary was passed by the iterator's destructor.

**Fix.** While a wrapped loop is open, each call of Polder checks that its `for` statement is still running. If that has
returned, the boundary is passed then. Otherwise the job fails at once and names the remedy, since a `break` and an exception
that was caught outside look the same by then. A named iterator that runs out works as before.

**Cost.** A few microseconds for each call in a wrapped loop.

**Test.** `test_a_held_iterator_that_is_left_early_is_refused` in `tests/languages/test_python_loops.py`.
