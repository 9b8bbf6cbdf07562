# `polder stop` is dropped if it is given while ssh is down, and then waits for ever

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** The launching machine has been out of reach of the hosts for over 10 s. An ordinary fault. Expected: The job halts when
ssh is back, or the command fails. Got state `halted` for a running job; 50 s after ssh came back the job runs on, and `polder stop` still
waits.

**Cause,** at `cd084d8`: src/cli/commands.cpp:70 signals only live machines, and none if the state reads as ended.
src/cli/status/job_status.cpp, settle_state, takes silent stand-ins for a halt (read).

**Partly fixed.** `polder stop` also signals the holder of the folder's lock, and the reproducing script passes. The state that is shown
during the outage, and `polder drain`, were not looked at.

**Test:** only that script.
