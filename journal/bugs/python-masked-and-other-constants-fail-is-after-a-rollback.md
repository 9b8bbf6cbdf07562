# After a rollback, a stored `np.ma.masked` or sentinel is another object, so gaps count as data

**Found by** independent testing of the clients, by a model.

**How it showed.** Stored `np.ma.masked` and `_MISSING` were other objects after a rollback, so 160 gaps became 106.

**Cause.** An old object that no variable led to counted as new, and was copied.

**Fix.** An object that a module holds under an unsurveyed name is saved by that name, with its pickle to tell whether the name
still holds its like.

**Cost.** One pass over all libraries' globals after each import that a save follows.

**Test.** The case "constants" of `test_a_resume_gives_what_plain_loops_give` in `tests/languages/test_python_objects.py`.
