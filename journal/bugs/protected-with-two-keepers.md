# A pod read as protected while the store had two keepers

**Found by** independent testing of saves, by a model.

**How it showed.** A job's only pod was down to two machines and protected. The next crash halted it, though a spare came at once.

**Cause.** Two domains gave two keepers, and `protected` did not count them.

**Fix.** Two domains get a third keeper if there is a third machine. With two keepers their pod is not protected. A pod of two
machines whose store is kept elsewhere still reads as protected: a crash loses none of its saves, and it waits for a spare.

**Cost.** A job of one pod on two machines never reads as protected.

**Test.** `test_a_pod_is_not_protected_while_its_store_has_two_keepers` in `tests/faults/test_departures.py`, and
`Roster.FindsThreeDisksAndThreeKeepersInTwoDomains` in `tests/protocol/placement_test.cpp`.
