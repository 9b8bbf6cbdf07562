# A resume went back to a halt's save that a later run had replaced

**Found by** independent testing of resumes, by a model.

**How it showed.** A job that observes halted with its job save at 63, and the halt wrote 109. A second run on other hosts began at the archive's 63,
replaced the lines up to 125, and lost power before its first job save. A third, on the first hosts, went on from 109. The printed observations added
up to 199,975, and the result was 195,602. The same happened if the second run had accepted a rebuilt program.

**Cause.** A resume took the newest whole save of any run. A run deletes the halt's saves that it goes on without, but only on its own disks.

**Fix.** The record keeps where the last 16 different resumes began (`RunStart`). If such a run may differ from those before it, their saves beyond
its start are void. That can include a job save that only absent disks knew of. A resume then neither goes behind it nor contradicts the newer lines
unasked: it refuses, and names both ways on.

**Cost.** The third run computes 63 to 109 again. The refusal is new, and comes after the cut-off time, since late disks may bring a newer save.
The record has one more field, which older records lack. With no archive and no disk in common, a run cannot know of the one before.

**Test.** `test_a_resume_takes_no_save_that_a_run_elsewhere_has_replaced` in `tests/cli/test_resumed_lines.py`, and `RunsElsewhere` in
`tests/protocol/planner_test.cpp`.
