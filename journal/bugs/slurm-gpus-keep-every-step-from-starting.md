# No machine started in an allocation that was made with `--gpus`

**Found by** reading the code, by a model, and then shown on Slurm 22.05.8.

**How it showed.** Status 2, with "Invalid generic resource (gres) specification" for each node, or a clash with
`--ntasks-per-gpu`.

**Cause.** Each step, on one node, asked for the GPUs of the whole job.

**Fix.** Each step asks for those that `scontrol` lists for its node. Removing `SLURM_GPUS` from its variables was not enough: the
controller hands the job's request to a step that has none.

**Cost.** A few calls of `scontrol` at the start of such a job.

**Test.** `test_each_agent_gets_the_gpus_of_its_node` in `tests/launch/test_slurm.py`.
