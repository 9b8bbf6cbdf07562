# A drained machine leaves with a copy beside a dead disk (open)

**Found by** the simulator, at seed 62021296.

**How it shows.** In a pod of three, one disk dies, a second machine is drained, and its successor crashes. When the next spare takes that seat, the drained machine leaves,
although the job save has too few copies without its disk. One copy stays in the pod, and the drained host keeps its own.

**Cause.** Not traced, and no fix was tried. The machine leaves in the moment of the new view.

**Test.** The seed in `tests/faults/test_open_schedules.py`, an expected failure.
