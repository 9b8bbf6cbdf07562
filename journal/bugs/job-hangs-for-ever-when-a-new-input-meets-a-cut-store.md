# The job hung for ever when a new input met a cut store

**Found by** independent testing of the core, by a model.

**How it showed.** A machine that could not reach the store's ports opened a new input. The job stood still, with no message.

**Cause.** The agent holds back what its workers say until the input's record has come back from the store, and tried for ever.

**Fix.** When the store has taken no record and no part of a copy for the cut-off time, the agent tells the protocol (`input::Stalled`),
which halts the job and names the machine.

**Cost.** None.

**Test.** `test_a_new_input_that_cannot_reach_the_store_halts_the_job` in `tests/faults/test_cuts.py`.
Since [envoys](../envoys.md), a pod needs no way to those ports, and the job finishes under the original cut. So the test closes them to the keepers too,
and demands this very reason for the halt.
