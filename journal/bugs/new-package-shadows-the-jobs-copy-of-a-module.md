# A module that became a package escaped the job's copy

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After one crash, the pods ran different code, with status 0.

**Cause.** A script under a new name was always taken.

**Fix.** See
[switched-release-link-mixes-two-versions-of-a-module](switched-release-link-mixes-two-versions-of-a-module.md).
Refusing every script that is younger than the job would also refuse late imports of a job that was merely copied.

**Cost.** As there.

**Test.** The case "package" of `test_a_change_while_the_job_runs` in `tests/faults/test_switched_files.py`.
