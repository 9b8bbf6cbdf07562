# A power cut emptied files that were closed before the job save

**Found by** independent testing of programs that write files, by a model.

**How it showed.** 30 frames had 0 bytes after a resume with status 0.

**Cause.** Nothing synced them.

**Fix.** Before a save and before its end, the worker has its agent sync the names that it has changed or holds open, and their folders.

**Cost.** A save waits for the sync of what the worker has changed since the last one. A job that changes no file pays nothing.

**Test.** `test_through_a_power_cut` in `tests/faults/test_file_habits.py`.
