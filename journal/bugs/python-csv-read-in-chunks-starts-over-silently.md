# `pd.read_csv(chunksize=...)` and `np.ndindex` silently start over after a rollback

**Found by** independent testing of the clients, by a model.

**How it showed.** `read_csv(chunksize=24)` and `np.ndindex` began again after a rollback, with no warning.

**Cause.** Both keep their place behind a pointer, where a survey sees no change.

**Fix.** An `nditer` is asked for its index. A library's iterator that changes, and leads to compiled state with no pickle, warns
and fails the rollback by name, as the manual says of iterators. pandas gives no way to set its parser's place.

**Cost.** None known.

**Test.** `test_hidden_state_is_named_early_and_fails_a_resume` in `tests/languages/test_python_consumers.py`.

**Also.** `re.finditer`, `os.scandir` and a database's cursor advance with no visible change at all. A compiled iterator that is not
known to show its place is refused if the loop's body names it. One that only a called function advances still passes as a
library's compiled state.
