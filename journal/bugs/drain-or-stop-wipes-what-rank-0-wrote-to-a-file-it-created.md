# A restart wiped what a rank had written to its own output

**Found by** independent testing of programs that write files, by a model.

**How it showed.** Rank 0 created a file or cleared a folder before the loops, and filled it. After a drain or a stop, all from before the save was gone, with status 0.

**Cause.** On the way back only other ranks' changes counted as standing.

**Fix.** `Judge::is_saved` counts the pod's own. A file that a standard stream or another process holds is still emptied, as neither could be led back from a shadow.

**Cost.** The agent looks in /proc at the end of each stretch that has changed a file.

**Test.** The habits `fills_its_own_file` and `clears_old_frames`, in `tests/faults/test_file_habits.py`.
