# A percentile of timings refused the resume

**Found by** independent testing of [the fix for a model's time](python-model-time-passes-for-a-timing.md), by a model. That fix had caused it.

**How it showed.** Printing `sorted(times)[int(0.95 * len(times))]`, or timing from an argument `t0`, failed a resume.

**Cause.** That fix first asked for a division beside each `len`, and ruled out all arguments.

**Fix.** A length beside the list counts only on a line that sets several variables. An argument that is set from a clock before the loop is a reading.

**Cost.** None.

**Test.** The table in `test_a_variable_that_would_be_lost_is_named_at_once`, in `tests/languages/test_python_loops.py`.
