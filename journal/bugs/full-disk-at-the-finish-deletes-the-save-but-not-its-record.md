# A job that finished on a full disk deleted its save and kept the record of it

**Found by** independent testing of disks, by a model.

**How it showed.** The job ended with 0. The same command, and any other, was then refused until `--start-over`.

**Cause.** The record of the finish could not be written, and the deletions behind it went ahead.

**Fix.** [The last record has room of its own](full-disk-makes-the-resume-repeat-lines.md). If the list of inputs cannot be completed,
the record says that the job is over but may be run again.

**Cost.** None.

**Test.** `test_a_full_disk_has_room_for_the_last_record` in `tests/faults/test_halts.py`, and `LetsAJobRunAgainThatFinishedWithoutLoggingItsInputs` in `tests/agent/disk_test.cpp`.
