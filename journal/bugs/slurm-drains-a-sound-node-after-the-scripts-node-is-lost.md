# After the script's node is lost, a requeue leaves a sound node drained

**Open.** No fix has been tried, and no test shows it: a run takes 145 s.

**Found by** independent testing of the launchers, by a model.

**How it showed.** With Slurm 22.05.8, `--no-kill --open-mode=append` and ten lines a second, the script's node lost power. The job finished, was requeued, and stayed COMPLETING for 100 s. The new root's node was then drained with "Kill task failed", in 4 of 4 runs. With no lines after the loss, it was in 0 of 3.

**Cause.** Not established. Only `slurmstepd` was left on that node. It probably waits to deliver the step's output to the dead `srun`, for longer than `UnkillableStepTimeout`.
