# Draining three machines at once lost the pod's saves

**Found by** independent testing of the core, by a model.

**How it showed.** Each `polder drain` said that its machine had left, and the job halted and had to start again.

**Cause.** Drains take turns, and each waited 15 s afresh for the superstep. But every drained agent left 25 s after its own
signal, so the second and third went together.

**Fix.** No timer ends a drain. The 15 s count from the signal, and a later drain waits only 2 s more.

**Cost.** A drain whose turn comes late may roll its pod back to its last save after 2 s.

**Test.** `test_three_drains_in_a_long_superstep_lose_no_save` in `tests/faults/test_departures.py`.
