# A stranded pod halts although a spare could come (open)

**Found by** the simulator, at seeds 62073871 and 62140924. Both fail on `4d9141c` too.

**How it shows.** The job halts with "down to one machine, and no spare came", within the promise. In the first, an overload and a drain evict two machines of a pod,
which stay alive and do not return as spares. In the second, two slow machines have given way and left, and return only as the wait ends.

**Cause.** Not traced, and no fix was tried. The second may be the simulator's own, which holds such machines back until the root misses most voters.

**Test.** The seeds in `tests/faults/test_open_schedules.py`, expected failures.
