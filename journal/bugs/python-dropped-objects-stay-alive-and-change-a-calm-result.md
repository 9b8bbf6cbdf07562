# Polder keeps dropped Python objects alive, so `out = None` does not close a GeoTIFF and a `WeakSet` keeps dead agents

**Found by** independent testing of the clients, by a model.

**How it showed.** With no fault, `out = None` did not close a GeoTIFF, and a `WeakSet` kept agents that had been popped from
their list.

**Cause.** Surveys held every object, and `f_locals` left a copy of each variable in its frame.

**Fix.** The copy is emptied after each look. Surveys hold the program's plain objects, files and outside objects by a weak token
(`holding.cpp`), and a save makes one that has ended from the survey alone.

A list or a dict takes no weak reference, so the binding wraps the deallocators of those two types (`container_tokens.cpp`).
Python 3.14 also keeps each value that a restore overwrites in a frame, so the restore drops those.

Tuples and cells have such tokens too, and a function with a closure has a weak reference. A tuple is held weakly only if it holds such an object, so that keys of numbers stay as they are.
`zip` and `items` fill their tuple anew once nobody else holds it, which had ruled tuples out. So the token knows the first 32 members, and counts as ended once one differs.

**Outside the contract.** An array, a `deque` or a class with its own pickle is needed alive by the save, and so keeps its members alive until the outermost loop ends. Python's language reference lets an implementation put off the end of any object.
So a result that depends on that moment is not deterministic, which the second of the four rules excludes. A refusal would have to tell a member that only Polder holds from one that a `_` name holds, and would come at a save and not in each run.

**Cost.** One token for each such object, and a look-up in a table at the end of every list, dict, tuple and cell. A turn of a loop that makes and drops a tuple took 72 and 83 ns, against 96 and 63 before, so a busy host's noise hid the cost.

The reported GeoTIFF stays open across its loop, which is now [refused](../refusing-in-calm-runs.md#a-file-that-a-library-holds).

**Test.** `test_an_object_ends_when_the_program_drops_it` and
`test_a_file_that_a_superstep_drops_is_written_at_once` in `tests/languages/test_python_objects.py`.
