# A hung removal or read of a save was never noticed

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** Status said `protected` 90 s later, with no new job save, and `polder stop` did not return.

**Cause.** The [limit for hung disks](one-hung-disk-stops-the-saves-in-memory-of-every-pod.md) watched only writes, which waited
behind that call.

**Fix.** Every task of the disk's thread is watched, and each piece that is read counts as progress.

**Cost.** None.

**Test.** `test_a_disk_that_hangs_in_a_removal_halts_the_job` in `tests/faults/test_departures.py`.

**Left.** An agent verifies its files before it offers itself, and a hang there makes it a machine that never came.
