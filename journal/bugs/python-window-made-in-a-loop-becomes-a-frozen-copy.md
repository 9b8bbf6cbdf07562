# A sliding window that a superstep has made becomes a frozen copy after a rollback

**Found by** independent testing of the clients, by a model.

**How it showed.** A sliding window, and a dict with `self.__dict__ = self`, became copies.

**Cause.** A view was kept only if its direct base was an array, and a `__dict__` had no identity.

**Fix.** `buffers.owner_of` follows every kind of base to the owner of the cells. A `__dict__` that is also held as a dict is
joined to its object again.

**Cost.** None known.

**Test.** The cases "window", "bunch" of `test_a_resume_gives_what_plain_loops_give` in `tests/languages/test_python_objects.py`.
