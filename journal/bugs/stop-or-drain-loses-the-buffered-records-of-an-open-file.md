# A stop lost the buffered records of an open file

**Found by** independent testing of programs that write files, by a model.

**How it showed.** All records from before the save were NUL bytes, with status 0. Rows that were written one after another came out worse: the restarted worker wrote the later ones over the file's start.

**Cause.** A save flushed no stream, and did not hold its place.

**Fix.** It flushes them, and holds their places in a new space, which older saves may lack.

| streams | how a save finds them |
|---|---|
| C | in glibc's list |
| gfortran | by an inquiry for each open descriptor. Its flush of all units skips those of `newunit=`, and one by number crashes on what an internal write leaves behind |
| C++ | the library stands in for the constructor and destructor of libstdc++'s `__basic_file`, which also see a stream that is moved |
| Python | among the collector's objects, and only if the process holds a file open for writing |

We first meant to put back the place of every descriptor. But a library may remember its place and leave out a seek, as gfortran does for direct access, so that would have broken programs that were right.

**Cost.** A save waits for the sync of what the worker has changed since the last one. In Python, it also walks all objects while a file is open for writing. A job that changes no file pays nothing.

**Test.** `test_open_streams_go_on_from_a_save`, and the habits `buffers_its_rows`, `prints_rows_under_a_head` and `prints_rows_by_c`, in `tests/faults/test_file_habits.py`.
