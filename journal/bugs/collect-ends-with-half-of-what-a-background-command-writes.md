# `--collect` ends with a part of what an MPI program's background command writes

**Found by** independent testing of MPI programs over ssh and Slurm, by a model.

**How it showed.** One line of five arrived, with status 0 and no fault.

**Cause.** Nothing waited for such a command.

**Fix.** Under `--collect` a rank waits for it before it ends, and says so.

**Cost.** A command that never ends holds such a job until the user ends it.

**Test.** `test_a_command_in_the_background_is_waited_for` in `tests/launch/test_mpi_collected.py`.
