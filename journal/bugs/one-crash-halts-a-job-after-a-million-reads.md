# One crash halted a job after a million reads of a field

**Found by** independent testing of the core, by a model.

**How it showed.** After 1.1 million `get` calls, one crash had four to eight sound machines evicted, and half of the runs halted.

**Cause.** Each read was an entry in its seat's log until the next job save, and a new holder got the whole log in one frame.

**Fix.** A log travels in parts of 256 KiB. The receiver keeps them aside until it has all that the log had as the view began: workers that started on a part would observe the rest afresh. Reads of what a round has published are no longer recorded at all. Other reads leave the front of the log at the pod's save.

**Cost.** A round trip for each part, in a recovery.

**Test.** `ManyValues.ReachAReplacementWhoseWorkersStartOnlyOnAllOfThem` in `tests/protocol/observed_parts_test.cpp`.
