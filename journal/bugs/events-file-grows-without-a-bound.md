# The file of events grows without a bound

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** scale and bounds

**Cause.** It grows by about 1.5 GB in a forecast of 64 pods, on the disk of the saves.

**Fix.** Every save of every pod is appended, through all resumes.

**Cost.** None yet: the bug is open.

**Test.** None.

`test_a_long_history_is_cut_back` in `tests/faults/test_bounds.py` is expected to fail.
