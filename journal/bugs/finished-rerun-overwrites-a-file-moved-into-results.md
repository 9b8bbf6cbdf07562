# The same command destroyed a file that was moved over a result

**Found by** independent testing of [the fix for edited results](finished-rerun-reverts-edited-results.md), by a model.

**How it showed.** After the finish, the user moved an earlier file over a result, or edited one and kept its time. The same command put the host's version back,
with status 0 and no word. The user's bytes were nowhere.

**Cause.** A file with other bytes and no later time counts as a [stale backup](copied-results-folder-keeps-a-stale-file.md), and was overwritten.

**Fix.** Nothing tells the two apart, so the later still wins. But the other first gets a free name beside it, `.polder-replaced-N-NAME`, and the launcher says so.
If it cannot be kept, it stays, and the copy fails.

**Cost.** Mending a backup leaves its stale files under those names. `cd084d8` left the user's file under its own name, and a stale one too.

**Since 0.4.0** ([results by position](../results-by-position.md)). Digests tell the two apart. The user's file stays under its own name, and a stale one is replaced.

**Test.** `test_the_same_command_keeps_a_file_that_was_moved_over_a_result` in `tests/launch/test_lost_launcher.py`.
