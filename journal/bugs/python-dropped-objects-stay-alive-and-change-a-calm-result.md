# Polder keeps dropped Python objects alive, so `out = None` does not close a GeoTIFF and a `WeakSet` keeps dead agents

**Open.** The two reported programs are mended, but not a loop that drops a whole tuple.

**Found by** independent testing of the clients, by a model.

**How it showed.** With no fault, `out = None` did not close a GeoTIFF, and a `WeakSet` kept agents that had been popped from
their list.

**Cause.** Surveys held every object, and `f_locals` left a copy of each variable in its frame.

**Fix.** The copy is emptied after each look. Surveys hold the program's plain objects, files and outside objects by a weak token
(`holding.cpp`), and a save makes one that has ended from the survey alone.

A list or a dict takes no weak reference, so the binding wraps the deallocators of those two types (`container_tokens.cpp`).
Python 3.14 also keeps each value that a restore overwrites in a frame, so the restore drops those.

**Still open.** An array, a closure or a class with its own pickle is needed alive by the save. So is a tuple: `zip` and `items` fill
theirs anew once nobody else holds it. If a loop drops such a holder as a whole, its members live until the outermost loop ends.

**Cost.** One token for each such object, and a look-up in a table at the end of every list and dict.

**Test.** `test_an_object_ends_when_the_program_drops_it`, whose last case is expected to fail, and
`test_a_file_that_a_superstep_drops_is_written_at_once` in `tests/languages/test_python_objects.py`.
