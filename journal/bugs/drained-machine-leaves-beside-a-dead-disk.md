# A drained machine left with its vote and a copy, beside a dead disk

**Found by** the simulator, at seed 62021296. It was not tried on real processes.

**How it showed.** In a pod of three, one disk dies, a second machine is drained, and its successor crashes. When the next spare took that seat, the drained machine left,
although the job save had too few copies without its disk. One copy stayed in the pod, and the drained host kept its own.

**Cause.** The pod, down to two machines, had all the copies that it had room for, and released its former members. The drained machine stayed, because it was still a voter:
the dead disk could record no new list. But a view that follows a release named no former member, and a machine exits as soon as no view names it, without asking `Departure`.
So any new view between a release and the renewal of the voters sent a drained voter away. A slow disk and a second drain would do as well.

**Fix.** A later view keeps each former member that still votes (`ViewChanger::draft`). The machine then waits for that view's release, and for the voters, as in any other.

**Cost.** A drain that meets such a view lasts until that view has its copies too. Beside a dead disk it lasts until the job halts for that disk.
If that view leaves the pod on one machine, [an earlier release still holds](drained-voter-is-held-by-a-stranded-pod.md). No format changes.

**Test.** `ReleasedMachines.*` in `tests/protocol/departure_test.cpp`, and the seed in `tests/faults/test_open_schedules.py`. All three fail without the fix.
