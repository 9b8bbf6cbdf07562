# Under `--collect`, a job that has started a monitor never ends

**Open.** **Found by** independent testing of the fixes to MPI programs' files, by a model.

**How it showed.** With `system("sleep 1000 &")` and no fault, the results arrived, but the job said that it waits, and went on waiting. Release 0.4.0 did not do this.

**Cause.** A rank waits for all background commands, since any may yet write a result.

**Meanwhile.** End the command. Without the wait, a part of a result could pass for the whole, which is worse.

**Test.** `test_a_command_that_writes_no_result_is_not_waited_for` in `tests/launch/test_mpi_collected.py`.
