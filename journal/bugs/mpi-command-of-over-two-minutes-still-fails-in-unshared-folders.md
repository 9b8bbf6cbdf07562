# A command of over two minutes fails an MPI job whose hosts share no starting folder

**Open.** No fix has been tried.

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** With no fault, the job failed, since the command "may have been cut short".

**Cause.** The watch for hangs moves the waiting rank, and the command's ticket stays on the first host. A worker would have to tell its pod that it waits for a live command.

**Test.** `test_a_long_command_needs_no_shared_folder` in `tests/launch/test_mpi_collected.py`, an expected failure.
