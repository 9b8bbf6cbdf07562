# After Polder is installed again, one crash ends a job under Slurm

**Found by** independent testing, by a model.

**How it showed.** The trigger: the `polder` file is replaced by rename, with the same bytes, while a protected job runs on 4
nodes. Then one agent is killed. Expected, and what came: the job goes on. Got "starting .../polder (deleted): No such file or
directory" and status 75, which ends the allocation.

**Cause.** By reading: `own_program()` (os/process/process.cpp:225) reads `/proc/self/exe` at each call, and the remote launcher
calls it for each successor (cli/remote/launcher.cpp:113, hosts.cpp:126 and 140). So ssh should do the same.

**Fix.** The path is read once. A stand-in that cannot be started counts as a machine that failed to start, and is tried again.

**Cost.** None.

**Test.** `test_a_lost_host_returns_after_polder_was_installed_again` in `tests/launch/test_other_fleets.py`.
