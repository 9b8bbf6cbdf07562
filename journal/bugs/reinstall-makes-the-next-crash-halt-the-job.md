# After Polder is installed again, one crash ends a job under Slurm (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: the `polder` file is replaced by rename, with the same bytes, while a protected job runs on 4
nodes. Then one agent is killed. Expected, and what came: the job goes on. Got "starting .../polder (deleted): No such file or
directory" and status 75, which ends the allocation.

**Cause.** By reading: `own_program()` (os/process/process.cpp:225) reads `/proc/self/exe` at each call, and the remote launcher
calls it for each successor (cli/remote/launcher.cpp:113, hosts.cpp:126 and 140). So ssh should do the same.

**Fix.** None yet. An idea: read the path once, and do not let a successor that fails to start end the launcher.

**Cost.** None.

**Test.** None yet.
