# With a generator round a loop, an exception was saved as the loop's end

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** The resumed job skipped the loop after 29 of its 100 steps.

**Cause.** As in [the half superstep](generator-round-a-loop-commits-a-failed-superstep.md), and a save fell on that
boundary.

**Fix.** The same.

**Cost.** The same.

**Test.** `test_a_wrapper_ends_no_loop_at_an_uncaught_exception` in `tests/languages/test_python_loops.py`.
