# A disk that turned read-only lost a result, with status 0

**Found by** independent testing with disk faults, by a model.

**How it showed.** The job saved and finished, and the file was gone once the disk was mounted again.

**Cause.** `EROFS` was taken for a file system with nothing to sync, and any failure to open a file for its removal.

**Fix.** Only listed errors pass. A change on a mount that was read-only already needs no sync.

**Cost.** One `access` for each change.

**Test.** `IsLostOnADiskThatHasTurnedReadOnly` in `tests/agent/unsynced_test.cpp`.
