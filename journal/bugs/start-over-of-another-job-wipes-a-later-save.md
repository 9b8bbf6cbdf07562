# A host that was lent to another job made a resume start from 0

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** A drained host ran another job with `--start-over`, and came back for the first job's resume. That began at 0, and deleted all 16 files of
its save.

**Cause.** A record listed retired jobs by id alone, and any record's list was believed.

**Fix.** A record notes the run and the job save at which it saw each retired job (`retired_at`). A job that has saved since, or that still has most of its
voters, is not dropped, and its late disks stay out of other runs. A start-over does not retire another command's job of which it sees only a minority. If both
jobs have the same command, the resume is refused and offers `--resume-from`.

**Cost.** A discarded job whose later save or archive the start-over never saw must be cleared, or discarded again.

**Test.** `LentDisks` in `tests/protocol/chain_test.cpp`. The simulator's foreign disks now name the job as retired.

**Also.** Noting the save alone was not enough: a host that is lent after the stop has seen the last save.
