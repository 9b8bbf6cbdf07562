# A `system()` command of over two minutes fails the job, with no fault at all

**Found by** independent testing of MPI programs, by a model.

**How it showed.** A command of 135 s failed the job, with no fault.

**Cause.** The watch for hangs ended the worker, and the replay could not know what had become of the command.

**Fix.** A minder runs each command in a session of its own, and writes its status into a ticket among the notes. A replay waits for that. This covers every way in which a worker can end, so the agent need not be told. It costs one more process and two syncs for each command, a long one still costs its pod one rollback, and a command can outlive the job.

**Test.** `test_a_command_outlives_its_worker` in `tests/mpi/test_mpi_ordeals.py`.
