# The job's own write by `dprintf` or `stderr` failed it

**Found by** independent testing of recent fixes, by a model.

**How it showed.** A program opened an old result with `O_RDWR | O_CLOEXEC`, and wrote by `dprintf`, or by `dup2` and `perror`. The job failed with
"out has changed". It ran on 0.4.0.

**Cause.** The C library makes those writes by no call that the preloaded library saw.

**Fix.** `dprintf` and its kin tell of the write, and a `dup2` onto 1 or 2 lends the file.

**Cost.** None.

**Test.** `test_the_job_may_overwrite_an_old_result` in `tests/faults/test_outputs_and_feeds.py`.
