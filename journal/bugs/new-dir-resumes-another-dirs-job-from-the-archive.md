# A new job finished yesterday's from the archive

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** Monday's forecast was stopped and left. Tuesday's, in another folder with the same words and archive, resumed it, and wrote
Monday's result as its own.

**Cause.** As in [this one](start-over-in-another-folder-wipes-a-jobs-own-disks.md).

**Fix.** A command from another current folder is refused while the archive's `--dir` still exists.

**Cost.** None.

**Left.** From the same current folder, or once the old `--dir` is gone, a new `--dir` resumes the archive's save: that is how a job is restored.

**Test.** `test_the_save_of_another_dir_is_neither_discarded_nor_taken` in `tests/launch/test_archive.py`.
