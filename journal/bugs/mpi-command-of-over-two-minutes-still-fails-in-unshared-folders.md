# A command of over two minutes fails an MPI job whose hosts share no starting folder

**Found by** independent testing of MPI programs over ssh, by a model.

**How it showed.** With no fault, the job failed, since the command "may have been cut short".

**Cause.** The watch for hangs moves the waiting rank, and the command's ticket stays on the first host.

**Fix.** While it waits, the worker tells its agent so four times a second, and the watch then begins its count anew. A worker that freezes meanwhile falls silent, and is ended as before.

**Cost.** One more kind of message from a worker. A long command no longer costs its pod a rollback.

**Test.** `test_a_long_command_needs_no_shared_folder` in `tests/launch/test_mpi_collected.py`. `test_a_command_outlives_its_worker` now freezes the worker, to have it ended.
