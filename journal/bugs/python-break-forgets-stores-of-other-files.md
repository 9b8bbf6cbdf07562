# A Python `break` forgot what a function of another file had stored

**Found by** review of a fix, by a model.

**How it showed.** `if monitor.is_done(step): break`, with the class in a module of its own, left `monitor.steps` at 0 for 3 after
a resume, with status 0. So did `setattr`, `out=`, and a store just before the `if`.

**Cause.** Only functions of the loop's file were searched for stores, by name, in its globals and the class of `self`.

**Fix.** `python/polder/callees.py` follows the live objects: modules, instances, bound methods, closures and short lists. It leaves
out the standard library and other installed packages, or each log line would make a superstep
[run again](python-break-runs-its-superstep-again.md).

**Cost.** That search at each plain `break`. More such supersteps keep their views. Beyond the
[bound on exits](early-exit-forgotten-on-reentry.md#many-exits-in-one-superstep) those count as plain again whose callees store only
into arrays, as a kernel does. At first all did, and independent testing lost `self.converged` so. It also found a global, an out
argument and an alias of `self` forgotten, if they were set just before the `if`.

**Test.** `test_a_break_stores_again_through_other_files_and_objects` and `test_what_an_exit_stores_outlasts_many_calls` in `tests/languages/test_python_loops.py`.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
