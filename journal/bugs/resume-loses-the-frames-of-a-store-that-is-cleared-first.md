# A resume lost the frames of a store that the program clears before its loops

**Found by:** independent testing of earlier fixes, by a model, with random programs and faults.

**How it showed:** Rank 0 removed yesterday's store at its start. After a plain stop and a resume, the store lacked the chunks of all frames before the save, with status 0.
Release 0.4.0 lost them too, but noticed unless the save lay within a write.

**Cause:** The way back removed the store again. Chunks have no notes, so they went. `.zarray` had one, and stayed, so the frames seemed to be there.

**Fix:** The way back removes no file or folder of an array whose `.progress` names this job.
The first fix asked the writers' notes, which a save of 0.4.0 lacks.

**Cost:** Each removal on the way back reads that file, and a folder's removal looks through the folder.

**Test:** `tests/languages/test_moved_stores.py`.
