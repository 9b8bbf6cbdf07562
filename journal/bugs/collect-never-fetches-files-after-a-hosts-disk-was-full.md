# A result was never fetched from a disk that was full at the end

**Found by** independent testing of `--collect`, by a model.

**How it showed.** With room again, the same command still gave 2 of 3 frames and status 1.

**Cause.** Notices that the disk refused ended with the agent, so the next baseline took the file for foreign.

**Fix.** The last batch then goes to the deferred inbox in the scratch folder.

**Cost.** None.

**Test.** `test_files_are_fetched_from_a_disk_that_was_full_at_the_end` in `tests/launch/test_returning_hosts.py`.
