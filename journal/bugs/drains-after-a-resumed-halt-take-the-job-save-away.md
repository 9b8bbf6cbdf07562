# Drains after a resumed halt took the job save away

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Status gave job save 2 and `protected`, with one seat of it on no disk. A fixed program could not resume.

**Cause.** Such a run repaired only the halt's saves that it began with.

**Fix.** The plan names the job save behind them as its `Fallback`. Machines repair its files like any others, and `protected` and drains wait for that. On
another number of machines, the regrouped saves are written as a line, which becomes the job save at once. The saves of earlier halts are now deleted once the
run's own start is on its disks.

**Cost.** Such a resume may copy one more save before it is `protected`.

**Test.** `test_drains_after_a_resumed_halt_leave_the_job_save_whole` in `tests/saves/test_halted_saves.py`.

**Also.** A fallback that was written for another number of seats is left where it lies. That takes a second halt, between a resume on other machines and its
first job save.
