# A results folder from a backup stayed out of date

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** The launcher's folder was replaced by an earlier copy, after the finish, at a stop or during the run. Files stayed missing or stale, with status 0.

**Cause.** A receipt held for as long as the folder had its inode. And `cp -r` gives a stale file a new time, with which it beat the host's version.

**Fix.** In its first and last round a host lists the files that have a receipt, and sends those again that the launcher lacks. This replaces the folder's
inode. For each host, `--dir` keeps the newest file that it delivered. If that is gone and the host is too, the status is 1.

**Left open in 0.3.0.** A stale file with a new time, as `cp -r` leaves it, stays. It cannot be told from the user's edit or a later job's result, and
[replacing those lost data](finished-rerun-reverts-edited-results.md). Copies that keep their times are mended.

**Cost.** Two `stat`s for each file on the launcher in each run. Files that the user moves away come again at the end, or give status 1 if their host is gone.

**Since 0.4.0** ([results by position](../results-by-position.md)). A file whose digest is that of an earlier version is stale, whatever its time.

**Test.** The `test_a_folder_from_a_backup_*` in `tests/launch/test_lost_launcher.py`.
`SendsAgainOnlyWhatTheLauncherLacks` in `tests/launch/collect_test.cpp`.
