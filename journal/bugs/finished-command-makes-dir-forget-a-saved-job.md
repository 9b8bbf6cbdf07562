# "Already finished" made a `--dir` forget another job's save

**Found by** independent testing of [the fix that says so beside another job's save](foreign-disk-hides-that-the-job-has-finished.md), by a model. That fix had caused it.

**How it showed.** Job A had finished, and job B, with the same `--dir`, was stopped on other hosts. After A's command on all hosts, B began anew on A's hosts
and was not refused. B's collected `.until-finished` folder was gone too.

**Cause.** No report names a job that had already finished, and the launcher took it for the one that its `--dir` notes.

**Fix.** If nothing was run, the note of a save and those folders stay, unless the archive or a host shows that the noted job is over.

**Cost.** One more login on each host, in that case only.

**Not done.** `polder status` still tells of the last command, so under `--local` it says `finished` while B's save is whole.

**Test.** `test_a_finished_jobs_command_leaves_another_jobs_save_noted` in `tests/launch/test_lost_launcher.py`. The test after it has a noted job that did finish.

**In 0.4.0** the command and `polder status` go on to name the other job's save, with its superstep and its disks. See `Planner.SaysThatAJobHasFinishedBesideAnotherJobsSave`.
