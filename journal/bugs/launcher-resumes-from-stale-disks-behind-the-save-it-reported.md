# A launcher resumed from stale disks, behind the save that it had reported

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Status gave job save 60. A resume on a host that had been drained early began at 15, with no notice.

**Cause.** The planner knew only what the disks said.

**Fix.** If the job last ran on other hosts, the launcher gives its agents the job's id and the last job save in its history. The planner treats that as if a
record named it. A start that came to no run leaves the note of those hosts in place.

**Cost.** After a restore of the hosts' disks alone, a resume needs `--accept-older-save`.

**Test.** `test_stale_hosts_do_not_go_behind_the_save_that_the_launcher_reported` in `tests/launch/test_other_fleets.py`.

**Also.** `last_job_save` could not serve as the floor, since it also gives the start of a run from a halt's saves.
