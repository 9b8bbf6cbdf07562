# A generator round a loop let half a superstep take effect

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** An exception between two writes was caught outside the loop, and the first write counted. A list
comprehension did the same.

**Cause.** Python hides the caller's exception while it closes a generator, so that looked like `break`.

**Fix.** A dropped iterator ends its superstep only if the `for` statement that asked for it is at the instruction that
leaves it (`python/polder/loop_guard.py`). Anything else counts as an exception. To refuse generators was simpler, but the
docs allow them. A first version kept the generators' frames, which kept nested generators alive.

**Cost.** A few microseconds to open a loop, and for each superstep and call in a wrapped one.

**Test.** `test_no_wrapper_commits_half_a_superstep` in `tests/languages/test_python_loops.py`.
