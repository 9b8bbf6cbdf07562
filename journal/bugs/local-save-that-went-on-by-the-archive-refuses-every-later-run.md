# A local save that had gone on by the archive refused every later run on hosts

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** A job moved from one host to three by its archive, and finished. The same command then exited with 2: the hosts did not see the
local save.

**Cause.** No host had taken the local disks, so they never heard of the finish.

**Fix.** At a finish the launcher empties the disks of that job in `--dir` that no host has taken.

**Cost.** None.

**Test.** `test_a_local_save_does_not_outlive_a_finish_on_hosts` in `tests/launch/test_other_fleets.py`.
