# An old output that was moved away was said to be there

**Found by** independent testing, by a model.

**How it showed.** A program asked about its output at its start, and at its end renamed it if it was there. The operator moved it during
a stop, and each resume failed at the rename.

**Cause.** A restarted worker was shown a [stand-in](changes-under-another-name-mix-two-versions.md) twice, though the job had looked once.

**Fix.** A second look gets it only if some process has found the file twice.

**Cost.** None.

**Test.** `test_a_restarted_worker_gets_no_more_looks_at_a_stand_in_than_the_job_took` in `tests/faults/test_found_files.py`.
