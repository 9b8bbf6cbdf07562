# A job of one pod on two racks had its job save on two disks

**Found by** independent testing of saves, by a model.

**How it showed.** Four machines ran, every seat had two copies, and the loss of two disks lost the save.

**Cause.** Only a job of several pods fell back on a machine in a domain that already had a copy.

**Fix.** A job of one pod does so too.

**Cost.** One more file for each seat in that state.

**Test.** `Roster.FindsThreeDisksAndThreeKeepersInTwoDomains` in `tests/protocol/placement_test.cpp`.
