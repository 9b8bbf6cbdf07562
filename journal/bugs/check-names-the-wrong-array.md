# `polder check` named the wrong array

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** It named array number 2 for the first.

**Cause.** Arrays' spaces count from 1 already.

**Fix.** Under the check, each worker gives a digest of every array and state, by name, at the end of every superstep of
every run.

**Cost.** None.

**Test.** `test_check_tells_chance_from_hidden_state` in `tests/faults/test_drill_and_check.py`.
