# A drained host comes back if its stand-in was killed during the drain

**Found by** independent testing, by a model.

**How it showed.** The trigger: `polder drain --dir job d`, and d's stand-in is killed while the drain waits for a superstep of 2
s. Expected, and what came: d stays away. Got "d has left" with status 0, and 15 s later d has ranks again.

**Cause.** By reading: Only the killed process knew of the SIGTERM (src/cli/remote/stand_in.cpp:281), so its successor ends with
`kEnded`, and launcher.cpp:103 starts the host again.

**Fix.** The launcher takes the drain from the agent's last report. `polder drain` had also said "has left" as soon as the
stand-in died, even if that had not passed the signal on. It now asks the successor again, and waits for a report that says so.
Without one it exits with 69.

**Cost.** None.

**Test.** `test_a_drain_outlasts_the_stand_in_that_was_asked` in `tests/launch/test_other_fleets.py`.
