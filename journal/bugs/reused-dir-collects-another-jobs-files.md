# A new job in a --dir that was used before collects what other jobs left on the hosts

**Found by** independent testing, by a model.

**How it showed.** The trigger: Three jobs with `--collect results`: in --dir job, what-if and job again, with other arguments.
The results are moved away on the launching machine after each. No fault. Expected, and what came: Tuesday's 2 frames. Got those,
and frames 2 to 4 of the dam-break run, with status 0.

**Cause.** By reading: The ledger is keyed by --dir and folder, not by job (src/cli/remote/file_sender.cpp:44), and `open_ledger`
(:82) lists what was there only the first time ever.

**Fix.** Each run lists the folder before its agent starts. What changed after the last run's last round is foreign. If that run was cut
short, its files stay due until a report names the job, and become foreign if it is another. The forecast's `previous_forecast/` was
collected too, as renamed files are new names: it now leaves `.polder-skip-previous_forecast` beside it. Not chosen: `.until-finished` in
that folder, which would get a renamed copy deleted.

After a crash, the job's stay ends 5 s after its agents' last report on that host, or when the host came up again, since a power cut may lose
reports. New files from after that are foreign.

**Cost.** One listing at each start. What another job writes within those 5 s, or over a file that is still due, passes for this job's.

**Since 0.4.0** ([results by position](../results-by-position.md)). The agent enters a file with its digest at the next save. What changes unheard after its last update is foreign. If that
replaces a file that is still due, the run ends with status 1.

**Test.** `test_a_resume_collects_nothing_that_was_written_after_a_crash`, now with no pause, in `tests/launch/test_collect.py`.
`WhatChangesBetweenRunsIsNotTheJobs` and the next three in `tests/launch/collect_test.cpp`.
