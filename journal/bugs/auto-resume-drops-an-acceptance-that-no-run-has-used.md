# A crash during start-up dropped `--accept-changed-inputs`

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The job finished with status 0 and the old input.

**Cause.** The launcher dropped the flags after any halt that the planner had not made. Agents dropped them once there was a plan, before any worker had
accepted anything.

**Fix.** Nobody drops them on a guess. Once a worker has sent a round under such flags, its machine records the entry `flags.used`. Later attempts carry the
flags and the command's first run, and ignore the flags if the job's record has that entry. The same now goes for `--accept-older-save`, `--resume-from` and
`--without-majority`, which used to last through all attempts.

**Cost.** `--without-majority` no longer covers a second loss.

**Test.** `test_an_acceptance_outlasts_a_start_that_came_to_no_run` in `tests/saves/test_halted_saves.py`.
