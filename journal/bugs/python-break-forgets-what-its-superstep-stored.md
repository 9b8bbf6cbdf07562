# A Python `break` forgot what its superstep had stored

**Found by** independent testing of the Python interface, by a model.

**How it showed.** `self.steps = step.number; break` gave 0 for 7 after a resume, with status 0.

**Cause.** A `break` whose function read none of the loop's variables afterwards counted as running out, so its superstep did not
run again. Attributes, containers and globals were not looked at.

**Fix.** Such a superstep runs again, as in C++. At first every `break` did, [which broke sound programs](python-break-runs-its-superstep-again.md).

**Cost.** Such a `break` costs what a `return` does: a copy of what its superstep has viewed, and one more superstep in a recovery.

**Test.** `test_a_break_stores_again_what_it_stored` in `tests/languages/test_python_loops.py`.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
