# A root that had been replaced overwrote the archive's record

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The job finished without it. The next job was refused for a save that no longer was.

**Cause.** Whoever had seat 0 in its own record wrote, without looking.

**Fix.** It reads the record first, and leaves one that is finished, has a later job save, or is of a later run.

**Cost.** One read. The read and the write are not one step, but the next record mends a loss between them.

**Test.** `AnArchiveKeepsItsRecordFromAnOlderRootOrRun` in `tests/agent/disk_test.cpp`.
