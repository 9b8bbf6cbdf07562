# Attempts that reached no host called a running job halted

**Found by** independent testing of recent fixes, by a model.

**How it showed.** During an outage of ssh under `--resume-attempts`, SIGTERM gave "halted" and 75 while all hosts ran on. Attempts that were used up gave 2, as in 0.4.0.

**Cause.** Each attempt spoke only of its own machines, and forgot the run that it had yet to end.

**Fix.** That run's ending, with status 69, stands until an attempt hears from most machines, or of a start, a stop or the finish.

**Cost.** None.

**Test.** `test_attempts_that_reach_no_host_claim_no_halt` in `tests/launch/test_endings.py`.
