# A key in a cycle fails the rollback of a class with its own pickle

**Found by** independent testing of a fix, by a model.

**How it showed.** A gauge took its hash from a dict, and led to the network in which it was a key. Once an object with `__setstate__` held the gauge, a rollback failed the job with a `KeyError`. 0.4.0 restored that program.

**Cause.** The [early filling](python-setstate-is-given-empty-lists-and-dicts.md) came to the network before the gauge's dict. It left a container for later only after an `AttributeError`.

**Fix.** It does so after any error. The last filling still reports any error that remains.

**Cost.** None.

**Test.** The case "own pickle of a key in a cycle" in `tests/languages/test_python_objects.py`.
