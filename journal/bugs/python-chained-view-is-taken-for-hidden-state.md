# Python's check of variables failed sound programs

**Found by** independent testing of a newcomer's programs, by a model.

**How it showed.** `plate.own(step).write(heat)[...] = 100` made every crash and resume fail the job: "the loop changes `plate`".
So did a store into a `np.memmap`, `params["t"] = t` with `params["dt"]` read later, `len(buffer)` after the loop, and a variable
that is set and used under two `if rank == 0`. `cd084d8` went on.

**Cause.** A store was charged to the variable with which its expression began, and any later use of that variable was a read of it.

**Fix.** `python/polder/uses.py` gives each use a path of attributes, keys and calls. What a call returns counts only if the method
is a container's or an array's. Plain stores into files do not count. A later read must overlap the store, and branches on one
condition go the same way.

**Cost.** `self.buffer()[0] += 1` is no longer named, like all that a called function hides.

**Test.** The table in `test_a_variable_that_would_be_lost_is_named_at_once`.

**Closed with its cause.** The guard is gone, and [Python saves its variables](../python-saves-its-variables.md). `tests/languages/test_python_variables.py` has these cases.
