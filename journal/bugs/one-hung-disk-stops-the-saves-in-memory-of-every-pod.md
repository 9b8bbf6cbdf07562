# Open: one hung disk stops the saves in memory of every pod

**Found by** independent testing of the core, by a model.

**How it showed.** A pod that had nothing to do with the disk went 33 s without a save.

**Cause.** By reading: a line stays in memory until it is on all disks, and `Summary::Standing::has_room` allows only one more
save beside it. No write has a time limit.

**Fix.** None yet, and none was tried. A machine whose write has lasted for the cut-off time could count as crashed. Until then,
pods that have stored their part could drop it from memory and save on.

**Test.** `test_one_hung_disk_holds_up_no_other_pods_saves` in `tests/faults/test_departures.py`, which is expected to fail.
