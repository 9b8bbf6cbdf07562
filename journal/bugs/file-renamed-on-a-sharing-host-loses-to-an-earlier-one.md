# A draft that is renamed in a shared folder loses to an earlier file

**Found by** independent testing of `--collect`, by a model. [The fix for restored results](copied-results-folder-keeps-a-stale-file.md) brought it: `cd084d8` is right.

**How it showed.** A host that shares the launcher's folder writes a draft. Another host writes the final name, and then the first renames its draft over that.
The last round puts the other host's version back, with status 0. The right one is kept as `.polder-replaced-N-NAME`, and the launcher says so.

**Cause**, by reading. A rename keeps the draft's time, so the other host's inventory takes the file for a stale backup. A host that shares the folder reports
no versions that would say otherwise.

**What was tried.** Two ideas were weighed, and neither was built. Going by the time of the rename would also accept every restored backup.
A sharing host could report its versions, but it too cannot tell the program's rename from a restore, and each inventory would have to wait for its report.

**Since 0.4.0** ([results by position](../results-by-position.md)). A sharing host posts its writes and renames with their positions, and the launcher enters them before it installs a copy.

**Test.** `test_a_draft_that_is_renamed_in_a_shared_folder_wins` in `tests/launch/test_collect.py`.
`test_a_late_copy_does_not_replace_what_a_sharing_host_wrote_after_it` in `tests/launch/test_result_order.py`.
