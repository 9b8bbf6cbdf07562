# A changed program resumed from before the reported job save

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After a halt and a resume, superstep 29 was reported as on disks. The fixed program began at 6.

**Cause.** What a halt wrote became the job save once it had third copies. It has logs, which a changed program cannot
use.

**Fix.** Only a line becomes a job save. A run that starts from a halt's saves takes one at once. That also ends the
refusal, seen once, of a resume on another number of machines after such a save.

**Cost.** One more job save after such a resume. If a record of an earlier release names a halt's save, a changed
program is refused, with both ways out.

**Test.** `test_the_job_save_after_a_halt_fits_every_resume` in `tests/saves/test_whose_save.py`.
