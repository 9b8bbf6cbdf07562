# The launcher exits with 0 although most lines never reached it

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** The ssh connection to the printing host stalls for the last 10 s or more of the job. An ordinary fault. Expected: 500
lines, or a status that is not 0. Got 13 lines, "polder: finished" and status 0.

**Cause,** at `cd084d8`: src/cli/remote/launcher.cpp:184 looks at incomplete stand-ins only with `--collect`, and :190 only at those with a
seat (read).

**Fix.** If a seated host is out of reach at the end and no root's last lines have arrived, the status is 1 and the message names the host.
The same command does not fetch those lines, and a gap left by an earlier root is not seen.

**Cost.** None.

**Test.** `test_lines_that_are_stuck_on_a_host_fail_the_run` in `tests/launch/test_delivery.py`.
