# After an upgrade, a saved job took a finished neighbour's disk

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** Two jobs of cd084d8 shared a `--scratch`. The stopped one was resumed, got the other's folder, and printed from 0.

**Cause.** Disks with no owner were ranked by run and job save alone.

**Fix.** Among those, the ones whose record has this command's arguments and shape come first.

**Cost.** None.

**Test.** `WithNoOwnerGoToTheCommandThatRanOnThem` in `tests/launch/disk_claim_test.cpp`.
