# Under `--collect`, a job that has started a monitor never ends

**Open.** **Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** With `system("sleep 1000 &")` and no fault, the results arrived, but the job said that it waits, and went on waiting. Release 0.4.0 did not do this.

**Cause.** A rank waits for all background commands, since any may yet write a result.

**Attempt.** Waiting only for a command that has a result open, or only for some time, would end the job with status 0 before `(sleep 60; cp map results) &` has written.
Nothing that can be seen of that command tells it from a monitor.

**Meanwhile.** End the command. Without the wait, a part of a result could pass for the whole, which is worse.

**Test.** `test_a_command_that_writes_no_result_is_not_waited_for` in `tests/launch/test_mpi_collected.py`.
