# Another user's read lock made a saved job begin again

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A shared lock on `disk0/claim/lock` sent the resume to empty folders.

**Cause.** Lock files could be read by all, and a read lock blocks a write lock.

**Fix.** That lock is gone
([resume-starts-anew-while-an-old-relay-holds-the-disk](resume-starts-anew-while-an-old-relay-holds-the-disk.md)). The
others have mode 0600, also those that exist. Another user's `polder status` finds the holder in `/proc/locks`.

**Cost.** Another user sees only the holders on the same host.

**Test.** `NoOtherUserCanOpenALock` in `tests/agent/disk_test.cpp`, and `tests/launch/disk_claim_test.cpp`.
