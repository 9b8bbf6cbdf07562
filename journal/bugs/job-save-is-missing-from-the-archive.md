# A job save that came from a halt was never archived

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The archive's record named superstep 9, and it had no file of it.

**Cause.** The archive keeps only lines.

**Fix.** See [accepted-program-passes-over-the-job-save](accepted-program-passes-over-the-job-save.md).

**Cost.** See there.

**Test.** `test_the_job_save_after_a_halt_fits_every_resume` in `tests/saves/test_whose_save.py`.
