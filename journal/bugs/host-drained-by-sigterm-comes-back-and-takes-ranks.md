# A host that is drained on the host itself comes back and takes ranks again

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** Over ssh: `polder drain --dir job/disk0` on the host, or SIGTERM to its agent, which the manual gives as the ways to take
a machine away. No fault. Expected: It stays away ("returns as a spare, unless you drained it"). It says "d has left", and 5.6 s later runs
a new agent with ranks, so the maintenance that follows is a crash.

**Cause,** at `cd084d8`: src/cli/remote/stand_in.cpp:232 knows of a drain only by its own SIGTERM, and launcher.cpp:93 starts the machine
again (read).

**Fix.** The launcher takes the drain from the agent's last report: it left, with no ending. The host also stays out of the runs
of `--resume-attempts`.

**Cost.** A host whose shutdown sends SIGTERM counts as drained, and does not return after a reboot.

**Test.** `test_a_host_that_is_drained_by_sigterm_stays_away` and
`test_a_host_that_was_drained_on_itself_stays_out_of_a_resume_attempt` in `tests/launch/test_other_fleets.py`.
