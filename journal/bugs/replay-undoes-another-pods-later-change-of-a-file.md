# A replay undid another pod's later change

**Found by** independent testing, by a model.

**How it showed.** "all is calm" in place of "leave the town", with status 0.

**Cause.** A replay repeated every change.

**Fix.** [The order of changes](../replayed-changes.md). It is [the same bug](replay-overwrites-another-pods-later-write.md), found a second time.

**Cost.** Two notes for each change.

**Test.** `test_each_later_change_stands_through_two_replays` in `tests/faults/test_shared_files.py`.
