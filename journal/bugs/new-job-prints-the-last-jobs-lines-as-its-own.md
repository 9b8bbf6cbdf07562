# A new job's output began with the last job's kept lines

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** The launcher was lost, and the job finished on its hosts. The same command with a changed input or shape ran as a new job, but first printed the
lines that the last one had kept, with no word about them, and status 0.

**Cause.** Relays and the launcher told jobs apart by the command. Whether it is a new job is decided later, by the agents, and by then those lines were printed.

**Fix and cost.** As for [a mistyped resume](mistyped-resume-drops-the-kept-lines.md). The last job's lines go to `unread-output` in `--dir` as the new run ends, with a message.

**Test.** `test_a_new_job_does_not_print_the_kept_lines_of_the_last` in `tests/launch/test_delivery.py`, seen to fail without the fix.
