# A pod on one machine, whose disk hung, halted before its other machines were back

**Found by** the simulator, with seed 61006698, once in 15,000 schedules. It was not tried on real processes.

**How it showed.** The disk of one machine hung for 7 s, with a cut-off time of 6 s, and an overload had the other two evicted. They left to return as spares only
after the hang, and the job halted with "pod 0 is down to one machine, and no spare came". The halt named the job save, and wrote the newer one.

**Cause.** By the trace, the last machine was reading the job save from its own disk. A pod dismisses its former members only once it has its copies again.

**Fix.** A pod on one domain asks its former members for the image while it reads the file, and takes whichever comes first.

**Cost.** One image may cross the network in vain, and lie in memory twice for a moment, on a machine whose workers are stopped.

**Test.** That seed in `tests/faults/test_open_schedules.py`. The first machine now leaves 4 ms after the last eviction, and not 5 s.
