# The simulator lost machines that had only been swapped

**Found by** the simulator, with seed 60043973. The fault was in its model.

**How it showed.** A hung disk froze the list of voters. Three voting pods each swapped a slow machine and had a crash, and two more had a crash.
The job halted with 8 of its 15 voters gone, in a schedule that counted as within the promise.

**Cause.** In that schedule no machine ever came back, not even the three that were swapped. So their pods lost two machines before they were
`protected` again. A real agent that is swapped returns as a spare, and its disk still votes.

**Fix.** Within the promise, those that were swapped and have not crashed return once the root misses most voters. No check has changed, nor has any
schedule in which the root misses none.

**Cost.** None.

**Test.** That seed in `tests/faults/test_open_schedules.py`.
