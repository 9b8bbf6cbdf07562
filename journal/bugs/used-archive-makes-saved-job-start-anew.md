# A used archive made a saved job start from nothing

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A stopped job was resumed with an archive in which another job had finished. It ran from 0.

**Cause.** A founder merged the archive's record into its own by run number, so the planner never saw both.

**Fix.** The archive's record is offered beside the disk's, and judged by the one rule of
[host-with-a-finished-job-wipes-a-saved-job](host-with-a-finished-job-wipes-a-saved-job.md).

**Cost.** None.

**Test.** `test_a_used_archive_does_not_hide_the_disks` in `tests/saves/test_whose_save.py`.
