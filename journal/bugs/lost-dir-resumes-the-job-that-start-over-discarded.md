# With `--dir` lost, the resume took the job that `--start-over` had discarded

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** A job was stopped on three hosts, `--start-over` ran on three others, and `--dir` was lost. The same command on all six
finished the discarded job, with status 0.

**Cause.** Only `--dir` knew what had been discarded. The launcher adopted the first job of that owner, and the first hosts to come decided.

**Fix.** Each disk notes what its `--dir` has discarded, and when its run was launched. A lost `--dir` gets that list back from the hosts, also if the later job has
finished. A job that has run since then, out of an archive, does not count as discarded. If two saved jobs of one `--dir` are left, as when
it was lost twice, the command is refused and names the hosts of each.

**Cost.** None to speak of. The note of an earlier build cannot be read, and counts as missing.

**Left.** If none of the later job's hosts is named or answers, nothing shows that the earlier was discarded.

**Test.** `test_a_lost_dir_does_not_undo_a_start_over` and `test_a_lost_dir_does_not_choose_between_two_of_its_jobs` in `tests/launch/test_other_fleets.py`.

That has no fix, since the disks are exactly those of a sound command. It deletes nothing, and is [a rule in the manual](../../docs/resuming.md#blank-disks).
