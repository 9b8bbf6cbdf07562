# `--start-over` of one job, through a shared archive, deleted another's saves

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** Two forecasts had the same words and one `--archive`. The second passed `--start-over`. The first then began at 0, and deleted the
save on its own disks.

**Cause.** An archive had no owner, so its job counted as that of any command with the same arguments and shape. Its record then told the first job's
disks that they were retired.

**Fix.** A launcher notes its `--dir` and current folder in the archive. `--start-over` is refused while the archive has the save of another `--dir`
that still exists.

That was not enough: agents under `--join` have no common `--dir`, and an archive of cd084d8 has no note. So equal words now prove nothing.
The flag discards an archive's job only if a disk of the run has that job too, or if the launcher's `--dir` has its id. A refused run puts the
archive's note back, or it would lock the real owner out.

**Cost.** If all disks are blank and no `--dir` knows the job, `--start-over` is refused, and the archive has to be cleared by hand.

**By design.** A `--start-over` without `--archive` leaves the archive alone, like any backup. The new job's records retire the old job, so a later
command with that archive passes it over. Once those disks are gone, or if they never had the old job, that command restores it.

**Test.** `test_the_save_of_another_dir_is_neither_discarded_nor_taken` and `test_a_start_over_spares_a_save_in_an_archive_that_names_no_dir` in
`tests/launch/test_archive.py`, and `StartsOverFromBlankDisksOnlyIfTheLauncherHasRunTheArchivesJob` in `tests/protocol/planner_test.cpp`.
