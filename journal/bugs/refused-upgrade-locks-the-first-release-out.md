# A failed resume after an upgrade locked b48aecc out of its own save

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** Python refused a save of b48aecc and said to finish the job with that release. That release then said "it has format 2".

**Cause.** A run rewrote every `record` in format 2 as it started, before any worker had accepted the save.

**Fix.** A `record` of format 1 stays until the job has another job save or ends. Meanwhile the run writes `record.interim`, whose label
names the old record's job and run, so it stops counting once the old release has run again. Putting the old record back after a failure
was rejected: a crash would leave it half done, and the disks would forget their votes.

**Cost.** One more small file in such a folder. A folder that had no record, or one that lagged behind the job save, still gets
format 2, and b48aecc can go on only without it.

**Test.** `test_a_failed_resume_leaves_the_files_of_format_1_as_they_are` in `tests/saves/test_old_saves.py`. A real b48aecc was also seen to finish the job.

**Undone in 0.4.0,** which [writes its own record at once](../one-chain.md#earlier-formats). To be able to go back to an earlier release, keep a copy of the folders.
