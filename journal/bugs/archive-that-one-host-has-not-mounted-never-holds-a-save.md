# An archive that one host had not mounted never held a whole save

**Found by** independent testing of backup, restore and upgrade, by a model.

**How it showed.** One host had only the empty mount point. Saves counted, and a resume on other hosts lacked that host's seat.

**Cause.** An agent asked only whether the folder exists.

**Fix.** An agent under a launcher needs the launcher's mark in it.

**Cost.** None.

**Left.** A mount point that an earlier release has marked passes, and agents under `--join` cannot tell.

**Test.** `test_a_host_with_only_the_archives_mount_point_is_named` in `tests/launch/test_delivery.py`.

**Fix, in 0.4.0.** [A job save counts only once the root finds all its files in the archive](../one-chain.md#the-archive), however the agents were started. After the cut-off time the job halts and names the seat.
See `test_no_save_counts_in_an_archive_that_one_host_has_not_mounted` in `tests/saves/test_one_run.py`.
