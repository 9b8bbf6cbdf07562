# Ctrl-C twice as ssh fails calls a running job halted

**Found by** independent testing of the launchers, by a model.

**How it showed.** The launcher exited with 75, and the hosts ran on.

**Cause.** It asked whether its hosts were silent only before the kill.

**Fix.** It asks afterwards too, and exits with 69.

**Cost.** None.

**Test.** `test_a_second_signal_that_reaches_no_host_claims_no_halt` in `tests/launch/test_endings.py`.
