# A job hung for ever when all workers of a pod froze

**Found by** independent testing of the core, by a model.

**How it showed.** The other pod waited, and the job neither rolled back nor halted.

**Cause.** Other pods counted as waiting only for a pod of one worker.

**Fix.** A pod counts as waiting once all its workers have sent a later round of a level that the two share, or are done. The tenfold margins are the same.

**Cost.** A pod that alone computes for over two minutes, and ten times as long as any before, is now ended once, as a single rank is.

**Test.** tests/faults/test_slow_and_hung.py: `test_a_pod_that_hangs_as_a_whole_rolls_back`.
