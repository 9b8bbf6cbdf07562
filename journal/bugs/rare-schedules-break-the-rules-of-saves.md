# Rare schedules break the rules of saves (open)

**Found by** 60,000 new simulated schedules, from seed 20,000,000.

**How it showed.** Seeds 20032441 and 20044601: two sides could both resume. Seed 20035261: a resume was wrongly refused, since
two parts of the job save were on no disk. Seed 20051535: a machine left with a copy of the job save. None has been shown with
real processes.

**Cause.** Not traced.

**Fix.** None yet.

**Cost.** None.

**Test.** The expected failures in `tests/faults/test_open_schedules.py`.
