# A replay overwrote another pod's later write

**Found by** reading, while [survivors](../survivors-everywhere.md) were extended to all launchers. All releases before 0.4.0 have it.

**How it showed.** Two pods share a folder. One writes a file in superstep 0, and the other writes it again in superstep 1. The first pod then crashes, and replays both supersteps.
The job ended with status 0, and the file had the bytes of superstep 0.

**Cause.** A replay did again whatever the program does outside Polder, and the other pod does not roll back.

**Fix.** [A replay does not repeat a change that a later one has followed](../replayed-changes.md).

**Cost.** Up to 0.5 ms for a superstep that changes a file.

**Test.** `tests/faults/test_shared_files.py` and `tests/launch/test_replayed_files.py`.

**Not covered.** [Edits that are not heard](replay-repeats-unheard-edits.md).
