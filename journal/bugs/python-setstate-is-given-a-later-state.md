# A class's `__setstate__` is given values from later in the superstep

**Open.** 0.4.0 has it too.

**Found by** independent testing of a fix, by a model.

**How it showed.** A loop made a filter whose `__setstate__` builds a closure from its gain. Later supersteps used the filter, changed its gain, and ran an inner loop. One crash there gave 11 for 10, with status 0.

**Cause.** A save in the inner loop asks the living object for its pickle, although the outer superstep runs again from its start. The restore then puts the earlier attributes back, but trusts the closure that the class has built.

**Remedy.** Use a method that reads the attribute, or make a new object in place of changing the old one.

**Test.** `test_no_closure_is_built_from_later_in_its_superstep` in `tests/languages/test_python_objects.py`, which is expected to fail.
