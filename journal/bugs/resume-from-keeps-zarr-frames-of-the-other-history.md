# A resume kept the Zarr frames of another history

**Found by:** independent testing of earlier fixes, by a model.

**How it showed:** After a restore and `--resume-from`, twelve frames were those of the history that was given up, with status 0.

**Cause:** The store's mark was held only against the job's id.

**Fix:** The mark lists the run that made each stretch of writes. A write, and the job's end, fail if one before the save is no ancestor's. That covers whole arrays, mosaics and drafts, and histories whose disks never meet.

**Cost:** The resume also fails if both histories wrote the same values. Deleting the mark, as the message says, goes on.

**Test:** `tests/languages/test_moved_stores.py`.

Not covered: writes of 0.4.0, which have no authors, and a store that is itself put back from what an ancestor wrote after the backup.
