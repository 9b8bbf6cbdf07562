# The simulator wanted causes on disk after the finish

**Found by** simulator seed 22334, with `--favour "power cut,stop,long cut,full disk,dead disk,crash of a pod,hung disk"`. It is a fault of the check, and the protocol is unchanged.

**How it showed.** "m1 printed round 10 while its causes were on 1 disks".

**Cause.** The root, m1, did wait for the disks. Its last holder had synced the causes of round 10 at 6.98 s, but a cut had come 47 ms earlier and held that receipt back.
The pod evicted m1. The new root synced the same causes, printed round 10 at 8.67 s, and finished the job at 8.93 s. A finish erases the cause logs, since nothing resumes from them.
At 9.74 s the cut healed, and m1 printed round 10 before it learned of its eviction. `docs/guarantees.md` allows that repeat, and the lines were the same. The check counted the disks at that
moment, and found only m1's own.

Seed 3587, with no faults favoured, is the same with a frozen root: it wakes 1.1 s after the finish, and repeats round 13.

**Fix.** Once the job has finished, the check no longer counts disks for a round that it has already passed in the same run (`sim/check/output.cpp`). Before the finish it counts them for
every print, and after the finish for every round that is new. Making the root prove that its receipts are fresh would protect nothing: within a run, only the finish erases a log.

The trace also showed a gap in the check. Such a late repeat lowered its note of the last round shown, so a resume could have observed the causes of later rounds afresh unnoticed.
That note now only rises within a run.

**Test.** `test_an_evicted_root_may_repeat_a_line_after_the_finish_erased_its_causes` in `tests/faults/test_open_schedules.py`. Both seeds fail with the old check.
The planted bugs `early-causes` and `hidden-causes` are still caught.
