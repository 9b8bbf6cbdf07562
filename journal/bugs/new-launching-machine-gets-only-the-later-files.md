# After the launcher's disk was lost, `--collect` brought only the later files

**Found by** independent testing of backup and restore, by a model.

**How it showed.** `--dir` and the collected folder were lost together. The resume ended with status 0, and 27 of 90 files lay only on the hosts.

**Cause.** A host noted that a file had a receipt, and not from which folder.

**Fix and cost.** At first the ledger knew the folder by its inode. Now see copied-results-folder-keeps-a-stale-file.md.

**Test.** `test_all_results_arrive_after_the_launchers_folders_were_lost[scratch-job-True]` in `tests/launch/test_lost_launcher.py`, seen to fail without the fix.
