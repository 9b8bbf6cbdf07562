# The simulator gave a stranded pod no spare, and forbade it to halt

**Found by** the simulator, at seeds 62073871 and 62140924. Both are faults of the simulator's model, and the protocol is unchanged.

**How it showed.** The job halted with "down to one machine, and no spare came", in a schedule that was marked as within the promise.

**Cause.** In neither could a spare come, and a pod on one machine then halts, as `docs/guarantees.md` says.

- 62073871: an overload evicts two machines of a pod of three, and both are then drained. The simulator let any machine without a seat be drained, but these two were
  the pod's only way back to a second domain: the one spare shares the survivor's. A drained machine is no spare, and rightly stays while it holds a second copy.
- 62140924: a slow machine gives its seat to a spare that has just crashed, and the pod loses another machine. The pod lets the slow one go within 5 ms, to have it back as a spare.
  A real agent returns at once (`src/agent/agent.cpp`). The simulator left that to chance, until the root missed most voters, 6 s later.

**Fix.** In `sim/faults.cpp`. A machine that a stranded pod lets go always returns, unless it was drained or has lost touch with the job. A drain that takes a pod's last way back brings one new host, within 2 s.
No fault is withheld and no check is changed: the job must still finish in both schedules.

**Not chosen.** Refusing that drain would have dropped the case, in which drained and evicted machines hand their copies to a newcomer.

**Test.** The seeds in `tests/faults/test_open_schedules.py`. Both fail with the old model, and pass with the new one, with or without [the fix for drained voters](drained-machine-leaves-beside-a-dead-disk.md).
