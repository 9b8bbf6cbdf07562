# The launcher killed a healthy job when ssh came back

**Found by** independent testing of the launchers, by a model.

**How it showed.** After ssh had been refused for 57 s, all agents were killed, with status 75.

**Cause.** Stand-ins waited up to 30 s between calls, so the launcher gave up after ssh was back. It then killed, as after every ending.

**Fix.** A launcher that has only lost sight of its job exits with 69, and leaves the agents and their stand-ins running. Stand-ins call at least every 3 s, so an outage within the cut-off time does not even end the launcher.

**Cost.** A host that is down is called ten times as often. Stand-ins hold the launcher's standard output for up to ten minutes after it has exited.

**Test.** `test_a_job_that_is_out_of_sight_is_left_running` in `tests/launch/test_endings.py`.

**Rejected.** Ending the stand-ins with the launcher: `polder status` would then call the running job halted. Under `--resume-attempts` the old run must still be cleared away.
