# `polder stop` exits with 0 while a launcher is still asking its hosts, and the job then runs

**Found by** independent testing of the launchers, by a model.

**How it showed.** The stop repeated the last run's ending.

**Cause.** The launcher took the lock of `--dir` only after that survey.

**Fix.** It takes the lock first, if the folder has one.

**Cost.** None.

**Test.** `test_a_stop_reaches_a_launcher_that_is_still_asking_its_hosts` in `tests/launch/test_endings.py`.
