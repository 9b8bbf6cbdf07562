# A damaged file in the archive halted a resume that the disks could serve

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Status 75, "cannot write to its disk", with three sound copies at hand.

**Cause.** A failed read of the archive was taken for a failed disk.

**Fix.** The file is named, and the holders are asked. The job halts at once only if no disk had that piece.

The test of that still failed once in a full run. The archive has all votes, so the plan could be made before the spares had
offered their disks, and then knew no other holder. A plan that has a seat on no disk now waits for stragglers.

**Cost.** A resume from the archive alone starts 3 s later.

**Test.** `test_the_disks_make_up_for_a_damaged_archive` in `tests/saves/test_whose_save.py`, and
`WaitsForDisksBeforeItReliesOnTheArchiveAlone` in `tests/protocol/planner_test.cpp`.
