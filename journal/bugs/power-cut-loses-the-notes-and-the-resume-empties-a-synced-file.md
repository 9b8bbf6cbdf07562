# A power cut lost the notes, and the resume emptied a whole file

**Found by** independent testing of programs that write files, by a model.

**How it showed.** The file survived the cut, and the way back then truncated it.

**Cause.** The notes were never synced.

**Fix.** They are synced with the files, and a rewritten file of notes before the old one goes. Notes that a user deletes are still not missed.

**Cost.** A save waits for the sync of what the worker has changed since the last one. A job that changes no file pays nothing.

**Test.** `test_through_a_power_cut` in `tests/faults/test_file_habits.py`.
