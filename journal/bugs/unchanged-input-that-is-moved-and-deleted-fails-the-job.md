# An unchanged input that was moved and deleted failed the job

**Found by** independent testing of [the fix for moved inputs](open-input-that-is-moved-changes-unseen.md), by a model. That fix had caused it.

**How it showed.** An open input of 800 MiB was renamed, and deleted while the agent read it again. The job failed with "has changed".

**Cause.** A file that could not be read to the end passed for another version.

**Fix.** A digest counts only if its path still leads to the same file, and [descriptors come first](open-input-that-is-edited-and-unlinked-changes-unseen.md).

**Cost.** None.

**Test.** `test_a_moved_input_may_be_deleted_while_it_is_read_again` in `tests/faults/test_unseen_changes.py`. Its first form renamed the file 50 times a second,
and failed with the fix too: a file whose stamp moves during every reading has no one version, as with a constant `touch`.
