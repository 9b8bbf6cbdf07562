# After a restore, an old disk brought back the work that was given up

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** A job was backed up at 10 and stopped at 60. The backup was restored, and a mended program went on to 36. With a disk of the given-up run
there again, the plain command resumed from the old program's 60, and gave 139 for 190.

**Cause.** The restored history used the same run numbers again, so the given-up files did not look earlier than the run that went on without them.

**Fix.** [Records list their ancestors](failed-resume-outranks-the-run-that-came-after-it.md), and files of another history are not used. Its job save is still
named, so the resume is refused until those disks are left out or `--accept-older-save` is given. If the given-up history had more runs than the archive's,
nothing tells which is meant, and the refusal says how to get either.

**Cost.** Those refusals. The second also meets a job that went on without its `--archive` after a run elsewhere had written there, if the two may differ.

**Tests.** `test_a_save_that_a_restore_gave_up_does_not_return` in `tests/saves/test_whose_save.py`, and `TwoHistories` in `tests/protocol/planner_test.cpp`.
