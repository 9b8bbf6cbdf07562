# A class's `__setstate__` is given empty lists and dicts at a rollback

**Found by** independent testing of a fix, by a model.

**How it showed.** A filter that builds a closure from its weights gave 984 for 2400 after one crash, with status 0.

**Cause.** A restore fills objects only after all pickles have loaded, so that cycles and shared parts work. A class's own code runs before that. It also saw older objects as they were before the loop.

**Fix.** Before such code, a save has a filling for each new or changed object that its arguments or state lead to, parts first (`early_parts.py`). Paths are now followed only in the survey, so an early change leads none astray.

**Cost.** Those parts are walked in Python at a save, and their items are written twice. Records that an earlier release wrote are not mended.

**Test.** The four "own pickle" cases in `tests/languages/test_python_objects.py`.

**Rejected.** To distrust all that such a class builds would fail every class that makes its lock again.
