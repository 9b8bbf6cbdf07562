# Two jobs on one archive deleted each other's saves

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The second job was started before the first had saved. The first one's reported save was deleted.

**Cause.** The root looked for another job only once, and only for one with a save.

**Fix.** The lease of [resume-from-archive-runs-beside-the-old-job](resume-from-archive-runs-beside-the-old-job.md)
refuses the second job. The root also reads the record before each write and deletion, and halts if it is no longer its
own. `--start-over` discards an archive's job only if a disk has that job too, or
[if its `--dir` has run it](start-over-in-another-folder-wipes-a-jobs-own-disks.md).

**Cost.** One more read of the archive's record for each write of it.

**Test.** `test_an_archive_serves_one_live_run` in `tests/saves/test_whose_save.py`, and
`StartsOverWithoutTheArchiveOfAnotherJob` in `tests/protocol/planner_test.cpp`.
