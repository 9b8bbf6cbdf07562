# After a restart of the launching machine, `polder stop` says that a running job has halted

**Found by** independent testing of the launchers, by a model.

**How it showed.** The stop exited with 0, and the status said `halted`.

**Cause.** A stand-in that was gone passed for an agent that was gone.

**Fix.** A stand-in removes its bookmark once it has heard of its agent's end. With a bookmark and no stand-in, the state is `unknown`.

**Cost.** The state is also `unknown` after a scheduler has killed the launcher and all hosts at once.

**Test.** `test_a_launching_machine_that_has_restarted_claims_no_halt` in `tests/launch/test_endings.py`.
