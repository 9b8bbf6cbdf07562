# `scancel` or Slurm's time limit loses printed lines, and the resume exits with 0

**Found by** independent testing, by a model.

**How it showed.** The trigger: the manual's batch script with `--dir` on shared storage, on 3 nodes. A plain `scancel`, or the
time limit with no `--signal` (`--time-limit`). Then it is submitted again. No fault. Expected, and what came: 600 lines, each
once. Got status 0 without lines 72 to 230 (72 to 293; 71 to 273; at the time limit 821 to 1032), which are in no file afterwards.
The launcher does not halt either: it shows the old superstep until Slurm kills it after KillWait (30 s). Status then names save
45, while the disks hold 274.

**Cause.** By reading: Slurm sends SIGTERM to every process of every step. The relay catches no signal (cli/remote/relay.cpp,
`run_relay`), so it dies, and no new `srun` can start in a job that is ending. So the launcher's stop never reaches the agents.
They take their own SIGTERM for a drain, start the killed workers again, and run on for about 20 s until it becomes a stop. After
10 s without a receipt, their lines count as printed, and the next relay truncates `output`. That last step is
`same-command-after-outage-wipes-kept-lines`; the rest is new. Seen with `proctrack/linuxproc` of Slurm 22.05.8.
`proctrack/cgroup` was not tried.

**Fix.** The relay outlives SIGTERM, so the launcher's stop reaches the agents, and their last lines and files come back. Slurm
signals the workers too, so the pods first roll back to their saves in memory. `proctrack/cgroup` was not tried.

**Cost.** None.

**Test.** `test_a_batch_job_saves_at_its_end_and_resumes_on_other_nodes[cancelled]` in `tests/launch/test_slurm.py`.
