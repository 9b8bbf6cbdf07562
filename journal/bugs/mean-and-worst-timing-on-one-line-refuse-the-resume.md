# A mean and a worst timing on one line refused the resume

**Found by** independent testing of [the fix for percentiles](percentile-of-timings-refuses-the-resume.md), by a model. That fix had caused it.

**How it showed.** `mean, worst = sum(times) / len(times), max(times)` failed a resume.

**Cause.** Any length on a line that sets several variables passed for a count.

**Fix.** Not if the line divides.

**Cost.** It hid [a count on the same line](count-beside-a-mean-of-timings-is-lost.md).

**Test.** The table in `test_a_variable_that_would_be_lost_is_named_at_once`, in `tests/languages/test_python_loops.py`.
