# A replay overwrites another pod's later write

**Open.** Found by reading, while [survivors](../survivors-everywhere.md) were extended to all launchers. All releases have it.

**How it shows.** Two pods share a folder. One writes a file in superstep 0, and the other writes it again in superstep 1. The first pod then crashes, and replays both supersteps.
The job ends with status 0, and the file has the bytes of superstep 0. `tests/faults/test_shared_files.py` shows it.

**Cause.** A replay does again whatever the program does outside Polder, and the other pod does not roll back.

**Until it is fixed,** let only one pod write any part of a file.

**A design.** Each write is already heard with its position. A note beside the file could hold the newest position that wrote it, and a replayed write from before that would go to a scratch copy.
