# Another user's lock could aim root's signal at any process

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The owner of a job's folder can write its reports, and can take its lock with any length, which stands for the process id. `polder stop`, `polder drain` or `polder run` on that folder then signalled the named process or group, with the rights of whoever gave the command.

**Cause.** The kernel names no holder of such a lock, and the number was taken on trust.

**Fix.** A signal goes only to a process that has the lock's file open, as `/proc` shows, and to its own group. Comparing owners was considered: it would keep root from stopping its own job in a user's folder. The first version refused a user's own job that had begun under `newgrp`, which independent testing found. A user's own lock is now trusted where the process is hidden.

**Cost.** Whoever may not look into the process, such as root in a container without `CAP_SYS_PTRACE`, is told to give the command as the job's user.

**Test.** `Sighted.NoSignalGoesToAProcessThatALockMerelyNames` in `tests/cli/machine_status_test.cpp`. It covers the stop and the drain, and not the start. `test_a_job_of_another_primary_group_can_be_stopped` is in `tests/cli/test_folders.py`.
