# A job that moves between one node and several starts anew beside its save

**Found by** independent testing, by a model.

**How it showed.** The trigger: the manual's batch script with a shared `--dir` halts, and is submitted again with another number
of nodes, where one of the two numbers is 1. Expected, and what came: a resume from 24, or a refusal that says why. - 3 nodes,
then 1: "the last run's job save is on none of these disks, so the job starts anew", all lines again, status 0. - 1 node, then 3:
status 2, "the job has 1 host besides its spares, and protection needs 3. Add hosts", although it has 3. So after the first case
the old save cannot be reached by the same command on 3 nodes either. - 1 node, then 3 with `--machines 3`: starts anew, status 0.

**Cause.** By reading: With `SLURM_JOB_NUM_NODES=1`, `launches_remotely` (cli/launch/run_options.cpp:222) is false, so saves are
in `--dir/m0`, where several nodes use `--dir/diskN`. Neither looks at the other's folders. `deal_out` (cli/remote/fleet.cpp) cuts
the working hosts to the saved job's one machine. `--local` against `--hosts` should do the same (not run).

**Fix.** Each launcher renames the other kind's folders in `--dir` to its own, `mN` to `diskN` and back. If the save is out of the
new hosts' sight, the run is refused and names the remedies.

**Cost.** None.

**Test.** `test_a_job_moves_between_one_host_and_several` and `test_a_save_that_is_out_of_sight_is_not_passed_over` in
`tests/launch/test_other_fleets.py`.
