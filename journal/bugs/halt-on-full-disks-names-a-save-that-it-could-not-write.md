# A halt for full disks named a save that it could not write

**Found by** independent testing of the core, by a model.

**How it showed.** The disks of a seat and of its partner filled up. The halt said "resumes from superstep 93 or later", and the resume began at 79.

**Cause.** A halt names the saves in memory before any machine has written them, and did so even if its cause was a disk that takes no writes.

**Fix.** Such a halt names only the job save. The machines still write what they can, and the resume uses it.

**Left.** A halt for another cause still names the saves in memory, although writing them may fill both disks of a seat.

**Cost.** None.

**Test.** `NamesNoSaveInMemoryInAHaltForItsDisk` in `tests/protocol/machine_test.cpp`.
