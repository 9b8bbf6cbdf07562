# A replay copied a shared file for every edit

**Found by** independent testing of programs that write files, by a model.

**How it showed.** 100 supersteps of 0.5 s took 16 s to replay, with a file of 63 MiB. No release has it.

**Cause.** Each edit filled the shadow anew, in case the replay would read it.

**Fix.** The first execution notes whether it reads a file that it has opened only to write. If it does not, the shadow stays sparse. Otherwise only the blocks that differ are written.

**Left.** An opening to read and write still compares the whole file, as the replay may read any of it.

**Cost.** After such an edit, the agent resolves each path that the worker opens.

**Test.** `test_a_replay_copies_no_file_that_it_only_writes` in `tests/faults/test_shared_files.py`, and the habit `reads_back_a_blind_edit`.
