# After a lost `--dir`, one failed try locked the job out of its save

**Found by** independent testing of recent fixes, by a model.

**How it showed.** With `--scratch`, a first resume found the hosts down. The next said that `--dir` was in use by another `polder run`. Release 0.4.0 resumed.

**Cause.** The launcher had begun to hold the lock while it asks the hosts, and the adoption of their save took it again.

**Fix.** They share the lock.

**Cost.** None.

**Test.** `test_a_failed_try_does_not_lock_a_lost_dir_out_of_its_save` in `tests/launch/test_endings.py`.
