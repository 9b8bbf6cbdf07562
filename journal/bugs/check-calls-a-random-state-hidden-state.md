# `polder check` blamed hidden state for a clock

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A state seeded from the clock was called hidden state.

**Cause.** The two runs without faults were never compared in their states.

**Fix.** Under the check, each worker gives a digest of every array and state, by name, at the end of every superstep of
every run. Before it blames hidden state, the check also runs once more without faults.

**Cost.** A fourth run, when the third differs.

**Test.** `test_check_tells_chance_from_hidden_state` in `tests/faults/test_drill_and_check.py`.
