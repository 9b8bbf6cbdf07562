# `polder check` blamed hidden state for a clock

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the operator's tools

**Cause.** A state seeded from the clock was called hidden state.

**Fix.** The two runs without faults were never compared in their states.

**Cost.** Under the check, each worker gives a digest of every array and state, by name, at the end of every superstep of
every run. Before it blames hidden state, the check also runs once more without faults.

**Test.** A fourth run, when the third differs.

`test_check_tells_chance_from_hidden_state` in `tests/faults/test_drill_and_check.py`.
