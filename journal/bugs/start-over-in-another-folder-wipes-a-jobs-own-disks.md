# `--start-over` of one job, through a shared archive, deleted another's saves

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** Two forecasts had the same words and one `--archive`. The second passed `--start-over`. The first then began at 0, and deleted the
save on its own disks.

**Cause.** An archive had no owner, so its job counted as that of any command with the same arguments and shape. Its record then told the first job's
disks that they were retired.

**Fix.** A launcher notes its `--dir` and current folder in the archive. `--start-over` is refused while the archive has the save of another `--dir`
that still exists.

**Cost.** None.

**Left.** Agents under `--join` have no common `--dir`, and an archive of cd084d8 has no note until it is used once.

**Test.** `test_the_save_of_another_dir_is_neither_discarded_nor_taken` in `tests/launch/test_archive.py`.
