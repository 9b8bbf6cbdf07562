# When the node that runs the batch script fails, the job finishes unseen and its lines are lost (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: the manual's script (`--no-kill`, also `--requeue`) on 4 nodes with a shared `--dir`. The first
node, which runs the script, loses power. Expected, and what came: a requeue that resumes, and 600 lines. Slurm 22.05.8 kept the
allocation RUNNING on the other three nodes. The agents ran to the end, and 60 s later it was still RUNNING, idle. The output
stops at line 38. After `scancel`, the same script says "already finished" and exits with 0, and the lines are then in no file.

**Cause.** By reading: the manual's claim does not hold for this Slurm, so the launcher is gone for good while its steps live. The
loss itself has the cause of `same-command-after-outage-wipes-kept-lines`: lines count as printed after 10 s, and the next relay
truncates `output` (cli/remote/relay.cpp, `start_afresh`), also for a finished job.

**Fix.** None yet. An idea: pass on the kept lines at the next start, also of a finished job. Under Slurm, let agents whose
launcher stays away save, halt and end the allocation (`scontrol requeue`). Correct the manual.

**Cost.** None.

**Test.** None yet.
