# An edit of an old result fails a job that has opened it as Fortran does

**Open.**

**Found by** independent testing of recent fixes, by a model.

**How it showed.** A program opens yesterday's result with `O_RDWR | O_CREAT`, never reads it, and writes it at its end. Somebody changes it in place
meanwhile, and the job fails. After a change during a stop it fails only at that write. It ran on 0.4.0.

**Cause.** The opening is that of an input, and reads are not watched.

**Fix.** None. A read that went unseen would let a mixed result stand. Open results with `action='write'`.

**Cost.** None.

**Test.** `test_an_old_result_that_the_job_never_reads_may_change` in `tests/faults/test_outputs_and_feeds.py`, where it is an expected failure.
