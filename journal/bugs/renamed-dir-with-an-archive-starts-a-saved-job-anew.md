# A saved job started anew under another `--dir`, although its hosts had the save

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** A job with `--scratch` was stopped and its `--dir` renamed. With an empty `--archive` added, it printed from 0.
So did a run with a new `--dir`, without a word. The old `--dir` through a symbolic link was refused.

**Cause.** Three guards against passing over a save gave way to any `--archive`, whatever it held. Hosts know a job by the path from
`--scratch` to `--dir`, which was taken from the spelling of each command.

**Fix.** The guards give way only to an archive with an unfinished save. The launcher keeps the names in its note for as long as they
lead to the same folders, also after a finish. Resolving links was no way out: a host's `--scratch` may resolve otherwise than the
launcher's. A host that begins with an empty folder names the unfinished saves that it passes over.

**Cost.** A new job in a `--scratch` with stopped jobs prints a line for each of them and each machine.

That left [a new `--dir`](new-dir-begins-a-saved-job-anew.md) to begin anew.

**Test.** In `tests/launch/test_other_fleets.py`: the cases with `adds_archive`, `test_a_job_resumes_through_a_link_to_its_dir` and
`test_a_new_dir_is_told_of_another_jobs_save`.
