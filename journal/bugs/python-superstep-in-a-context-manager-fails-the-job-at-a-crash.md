# One crash fails a job that wraps `job.once()` in a context manager

**Found by** independent testing of the clients, by a model.

**How it showed.** After a crash, a context manager around `job.once()` raised "generator didn't yield". Calm runs said nothing.

**Cause.** The guard accepted a generator that no `for` statement consumes.

**Fix.** A calm run warns, and a rollback fails by name. It cannot go on: Python gives a context manager no way to skip the body
of its `with`, which a saved superstep needs.

**Cost.** None known.

**Test.** `test_hidden_state_is_named_early_and_fails_a_resume` in `tests/languages/test_python_consumers.py`.
