# `list(simulate(job))` silently loses all values from before a rollback

**Found by** independent testing of the clients, by a model.

**How it showed.** `list(simulate(job))` gave 276 of 400 values after one crash, with status 0.

**Cause.** The guard listed bad consumers by name, and trusted the rest.

**Fix.** `consumers.py` accepts only `for` statements and a list of harmless wrappers. Any other warns in a calm run and fails a
rollback by name, as the manual says. No restore is possible: the values so far lie in the C frame of `list` or `sum`.

**Cost.** A search of all objects, once for each place that wraps a loop.

**Test.** `test_hidden_state_is_named_early_and_fails_a_resume` in `tests/languages/test_python_consumers.py`.

**Also.** A generator whose loop does not yield is that loop's own consumer. The first version refused `sum(members())` over such
a one.
