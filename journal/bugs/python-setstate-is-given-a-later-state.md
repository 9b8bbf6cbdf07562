# A class's `__setstate__` is given values from later in the superstep

**Found by** independent testing of a fix, by a model.

**How it showed.** A loop made a filter whose `__setstate__` builds a closure from its gain. Later supersteps used the filter, changed its gain, and ran an inner loop. One crash there gave 11 for 10, with status 0. 0.4.0 has it too.

**Cause.** A save in the inner loop asks the living object for its pickle, although the outer superstep runs again from its start. The restore then puts the earlier attributes back, but trusts the closure that the class has built.

**Fix.** If such an object or a part of it has changed since the survey, the save gives it the surveyed attributes for as long as it asks (`doubles.py`). Doubles stand for the parts that have changed, and the originals take their places in the answer. That is done only for an object with an attribute that a class may have to build, such as a function or a lock.

**What failed.** At first a double was asked in place of the object itself. Independent testing found that a class which looks itself up in a table then lost its pickle.

**Limits.** Doubles are made of lists, tuples, dicts, arrays, and objects of Python classes without `__del__`, to a depth of 16. Any other part is shown as it is at the save. So is the whole, if its class fails to look a double up.

**Cost.** A save compares what such an object reaches with its survey. Steps cost no more.

**Test.** `test_no_closure_is_built_from_later_in_its_superstep` and the two tests after it in `tests/languages/test_python_objects.py`.

**Rejected.** To ask for the pickle at each boundary would run the class's code in every superstep, and keep dropped parts alive.
