# A job save from an uneven halt fitted no other number of machines

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The resume was refused.

**Cause.** As in [accepted-program-passes-over-the-job-save](accepted-program-passes-over-the-job-save.md).

**Fix.** See there.

**Cost.** See there.

**Test.** `test_the_job_save_after_a_halt_fits_every_resume` in `tests/saves/test_whose_save.py`.

Its script waited for the halt's save to be reported as the job save, which it never is. A copy waits for the resumed job
to be protected instead, which means the same third copies.
