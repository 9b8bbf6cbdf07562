# After the launcher's disk was lost, `--collect` brought only the later files

**Found by** independent testing of backup and restore, by a model.

**How it showed.** `--dir` and the collected folder were lost together. The resume ended with status 0, and 27 of 90 files lay only on the hosts.

**Cause.** A host noted that a file had a receipt, and not from which folder.

**Fix.** The ledger knows the launcher's folder by its inode and time of birth. For another folder, all of the job's files are due again. That happens only
once the run has told its job, or a new job in a new folder would get the last one's files.

**Cost.** If the folder is moved away or restored from a copy, the next run sends everything once more.

**Test.** `test_all_results_arrive_after_the_launchers_folders_were_lost[scratch-job-True]` in `tests/launch/test_lost_launcher.py`, seen to fail without the fix.
