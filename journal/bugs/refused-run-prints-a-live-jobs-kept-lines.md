# A refused run printed the kept lines of a live job

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** A job ran on without its launcher. The same command with another `--dir` took its kept lines out of the archive and printed them, and was then
refused because the archive was in use. The real resume printed them again, from the hosts.

**Cause.** The launcher takes the lines before any agent has looked at the archive's lease.

**Fix.** It leaves them while the lease is held.

**Cost.** Up to 2 s at a resume, if the archive has kept lines and its last holder was killed.

A run that is refused for another reason [gives them back](mistyped-resume-drops-the-kept-lines.md).

**Test.** `test_a_refused_run_leaves_the_kept_lines_of_a_live_job` in `tests/launch/test_delivery.py`.
