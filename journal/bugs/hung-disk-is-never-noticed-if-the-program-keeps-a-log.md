# A hung disk went unnoticed if the program kept a log on it

**Found by** independent testing with disk faults, by a model.

**How it showed.** The job stood still, and called itself protected. No release has it.

**Cause.** The sync before a save had no watch, and it held up all the writes that have one.

**Fix.** It has one. Large files are written out in pieces, so that a slow disk does not pass for a hung one. The sync of a whole file system, for over 256 files, shows no progress and is still not watched, but a watched one comes first.

**Cost.** One more call for each 32 MiB of a changed file.

**Test.** `IsSyncedUnderTheWatch` in `tests/agent/unsynced_test.cpp`.
