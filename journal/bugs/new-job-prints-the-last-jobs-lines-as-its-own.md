# A new job's output begins with the last job's kept lines

**Open.**

**Found by** independent testing of launches over ssh, by a model.

**How it shows.** The launcher is lost, and the job finishes on its hosts. The same command with a changed input or shape runs as a new job, but first prints the
lines that the last one kept, with no word about them, and status 0. With `--start-over` they go to `unread-output`.

**Cause.** `begin_streams` and `gather_late_lines` tell jobs apart by the command and by `--start-over`. Whether it is a new job is decided later, by the agents, and by
then those lines are printed.

**Not tried.** Kept lines would have to wait for the plan, on the hosts, in `--dir` and in the archive, and then go one way or the other. That changes how every resume
prints, and there was no time to test it. The lines are neither lost nor repeated.

**Test.** `test_a_new_job_does_not_print_the_kept_lines_of_the_last` in `tests/launch/test_delivery.py`, expected to fail.
