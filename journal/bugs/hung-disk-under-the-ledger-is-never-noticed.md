# A disk that hung under the ledger of inputs was never noticed

**Found by** independent testing of disks, by a model.

**How it showed.** The root's disk hung while it had nothing to write. The program read a new input and printed a line. The job stood
for good, read as `protected`, and a stop never returned.

**Cause.** The line waits for the ledger's log, which the inputs' thread syncs. Only the disk's own thread was watched, and it got no task.

**Fix.** That sync has a `DiskWatch` too.

**Cost.** None.

**Test.** `test_a_disk_that_hangs_under_the_ledger_halts_the_job` in `tests/faults/test_hung_disks.py`.
