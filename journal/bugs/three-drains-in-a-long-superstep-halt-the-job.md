# Three drains in a long superstep halted the job

**Found by** an independent check of recorded histories against the promises, by a model.

**How it showed.** With three spares and no fault, the job halted with "lost both copies of a save".

**Cause.** Drains take turns, and each waited 15 s afresh for the superstep. But every drained agent left 25 s after its own
signal, so the second and third went together.

**Fix.** No timer ends a drain. The 15 s count from the signal, and a later drain waits only 2 s more.

**Cost.** A drain whose turn comes late may roll its pod back to its last save after 2 s.

**Test.** `test_three_drains_in_a_long_superstep_lose_no_save` in `tests/faults/test_departures.py`.
