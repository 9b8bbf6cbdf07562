# A list of timings on `self` failed a resume

**Found by** independent testing of a fix, by a model.

**How it showed.** `self.timings.append(...)` in a loop fails the resume, though nothing reads the list. `cd084d8` went on.

**Cause.** The [check of variables](python-variable-check-misses-common-loops.md) could not tell a timing from a result that the
caller reads.

**Fix.** No result may depend on a clock. So what only adds up or collects readings of `time`'s clocks, and arithmetic on them, is
left alone (`python/polder/timings.py`). It still counts if anything else goes into it, if the loop tests whether it is empty, or if a line
takes its `len` and nothing else of it. A name with `_` in front is the way out for those, and for a clock behind a function of the program.

**Cost.** After a rollback, timings cover only the supersteps since, as under `cd084d8`.

**Test.** `test_timings_on_an_object_do_not_stop_a_resume`, and the table in `test_a_variable_that_would_be_lost_is_named_at_once`.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
