# Blank hosts began a saved job anew before its own hosts had come

**Found by** the test for [a lost `--dir`](lost-dir-resumes-the-job-that-start-over-discarded.md), and shown with `--dir` kept too.

**How it showed.** Three new hosts were put at the head of the host file, so that the three with the save were spares. Logins on those took 2 s
longer. The job began at 0, and said that its save was on none of the disks. So it did with the same hosts in another order, if the first had no record.

**Cause.** A run may start without its spares, and blank founders know of no job to wait for.

**Fix.** The launcher asks the hosts before a run that has spares, also if `--dir` is lost and there is no `--scratch`. If one has the job, the agents are told its id, and
plan nothing until a disk with its record has come. After the cut-off time they refuse. If none has it, the job begins anew only when all have answered.

**What failed.** Starting the blank founders only once a host with the save had reported. The job still began anew.

**Cost.** One more login on each host for such a run, a job's first too, and up to 10 s if one hangs. If all disks are lost and a host is down as well, it takes `--start-over`.

**Left.** If `--dir` is lost and every host with the save is down or left out, nothing shows that there was a job.

**Test.** `test_blank_hosts_wait_for_the_late_spares_that_have_the_save` and `test_spares_with_the_save_are_awaited_although_dir_is_lost` in `tests/launch/test_other_fleets.py`, and `Planner.WaitsForTheJobThatTheLauncherHasSeen`.

That has no fix, since the disks are exactly those of a sound command. It deletes nothing, and is [a rule in the manual](../../docs/resuming.md#blank-disks).
