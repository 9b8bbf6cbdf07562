# One crash of rank 0, as it published early results, failed the forecast

**Found by** a trial of Polder as a flood lab would use it, by a model.

**How it showed.** On hosts that did not share `--out`, the job failed with `directory iterator cannot open directory [res/so_far]`, in 5 of 5 runs.

**Cause.** A replay gets its observed votes back. So it came to the publishing on a blank disk, and listed a folder that was not there.

**Fix.** A missing folder has no entries. The same replay could also pass over the final results, and frames needed a shared folder. See [losing the editor's disk](../losing-the-editors-disk.md).

**Test.** `tests/launch/test_lost_editor.py`.
