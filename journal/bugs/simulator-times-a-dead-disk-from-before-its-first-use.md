# The simulator timed a dead disk from before its first use

**Found by** the simulator, at seeds 71000155 and 71002275, with drains, crashes and disk faults favoured. It is a fault of the check, and the protocol is unchanged.

**How it showed.** "No progress", in two schedules beyond the promise.

**Cause.** The check allows 45 s after the last fault. A dead disk halts the job 30 s after a write meets it, as `docs/guarantees.md` says, and here the first write came late.

- 71000155: a drain waits its 15 s for a superstep, and only the new view writes to a seated machine's dead disk. The job halts 45.01 s after the drain was asked for.
- 71002275: two hung disks hold up a job save, and the dead one gets its first write 16 s after it died. The job halts 46.2 s after that fault.

Both halts name the disk, and both jobs resume and pass every other check.

**Fix.** A job has at least 31 s from the first use of a dead disk, once for each disk in a run (`sim/check/progress.hpp`). No machine can tell such a schedule from one in which the disk dies
just before that write, and the check already allowed that one this time. The faults and the schedules are the same. A review by a model found the first form, a fresh 45 s, looser than needed.

**Test.** `test_a_dead_disk_that_is_first_used_late_halts_the_job` in `tests/faults/test_open_schedules.py`. Both seeds fail with the old check.
