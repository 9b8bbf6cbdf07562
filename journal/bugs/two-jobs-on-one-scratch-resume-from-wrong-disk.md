# Of two jobs with one `--scratch`, one resumed from the other's save

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Two members of an ensemble were halted, and the second was resumed first. It printed a mixed answer
with status 0.

**Cause.** A relay took the first folder that was not locked.

**Fix.** A folder has an owner: the path from `--scratch` to the launcher's `--dir`. An id in `--dir` was the other
choice, but it is lost with the launching machine. A job takes its own folders first, and another's only once that job
has finished. A saved job whose `--dir` was renamed is [refused](crashed-host-refuses-the-next-job.md).

**Cost.** That refusal. Values of `--env` are still no part of what tells jobs apart.

**Test.** `StayWithTheirJobUntilItHasFinished` in `tests/launch/disk_claim_test.cpp`.
