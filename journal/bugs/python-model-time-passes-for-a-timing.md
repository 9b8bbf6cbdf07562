# A model's time passed for a timing, and was lost in silence

**Found by** independent testing of [the fix for timings](list-of-timings-on-self-refuses-the-resume.md), by a model. That fix had opened it.

**How it showed.** A loop did `t += dt` with an argument `dt`, and the name was used again after the loop for `time.time() - t0`. A resume gave 13.5 for 20, with
status 0. So did a count from `steps, took = len(times), sum(times)`.

**Cause.** A name was judged by its stores alone, also if all came after the loop. And any line that named a list twice was taken for a mean.

**Fix.** A name that the loop does not set holds readings only if it is set before the loop. A length counts on a line that sets several variables.

**Cost.** None.

**Test.** The table in `test_a_variable_that_would_be_lost_is_named_at_once`, in `tests/languages/test_python_loops.py`.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
