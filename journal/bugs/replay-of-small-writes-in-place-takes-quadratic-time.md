# A replay of small writes in place took quadratic time

**Found by** independent testing of a fix, by a model. No release has it.

**How it showed.** With 2,000 writes for each rank, a superstep took 0.4 s, and 3.5 s in a replay.

**Cause.** Each write went through all later ones, and read each rank's list anew.

**Fix.** The later ranges are merged in a map, which is rebuilt at a boundary. The lists are read at most every few milliseconds.

**Cost.** Each write in place still waits for the agent.

**Test.** None of its time. The habit `writes_over_each_other_through_open_files` checks the ranges.
