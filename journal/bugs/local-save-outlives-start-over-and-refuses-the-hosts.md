# A local save outlived `--start-over` on hosts, and refused their next run

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** A `--local` trial was stopped, and the job then finished on hosts with `--start-over`. The command without that
option exited with 2, since the hosts did "not see the save that the job made on one host".

**Cause.** Each agent discards the job on its own disk. No host took the local disks, so they kept their save.

**Fix.** Once a run with `--start-over` has started, its launcher deletes the saves and records of the disks in `--dir` that no host
has taken. A run that is refused before it starts deletes nothing.

**Cost.** None on a step's or a save's path.

**Test.** `test_a_local_save_does_not_outlive_a_start_over_on_hosts` in `tests/launch/test_other_fleets.py`.
