# `polder check` named the wrong array

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the operator's tools

**Cause.** It named array number 2 for the first.

**Fix.** Arrays' spaces count from 1 already.

**Cost.** Under the check, each worker gives a digest of every array and state, by name, at the end of every superstep of
every run.

**Test.** None.

`test_check_tells_chance_from_hidden_state` in `tests/faults/test_drill_and_check.py`.
