# `polder stop` is dropped if it is given while ssh is down, and then waits for ever

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** The launching machine has been out of reach of the hosts for over 10 s. An ordinary fault. Expected: The job halts when
ssh is back, or the command fails. Got state `halted` for a running job; 50 s after ssh came back the job runs on, and `polder stop` still
waits.

**Cause,** at `cd084d8`: src/cli/commands.cpp:70 signals only live machines, and none if the state reads as ended.
src/cli/status/job_status.cpp, settle_state, takes silent stand-ins for a halt (read).

**Fix.** `polder stop` also signals the holder of the folder's lock, and says that the hosts get the stop if they answer again. Meanwhile the
state is `unknown`, and afterwards `halted`. `polder drain` refuses a machine that is out of reach (read).

**Test.** `test_a_stop_that_is_given_while_ssh_is_down_halts_the_job_once_it_is_back` in `tests/launch/test_other_fleets.py`.
