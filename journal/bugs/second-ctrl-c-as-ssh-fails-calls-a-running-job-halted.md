# Ctrl-C twice as ssh fails calls a running job halted

**Found by** independent testing of the launchers, by a model.

**How it showed.** The launcher exited with 75, and the hosts ran on.

**Cause.** It asked whether its hosts were silent only before the kill.

**Fix.** It asks afterwards too, and exits with 69.

**Cost.** None.

**Test.** `test_a_second_signal_that_reaches_no_host_claims_no_halt` in `tests/launch/test_endings.py`.

**What failed.** `test_a_second_ctrl_c_repeats_no_line_that_a_stalled_reader_has_taken` then got 69 now and then. A stand-in that has heard of its agent's end now counts as ended, even while it waits for the reader.
