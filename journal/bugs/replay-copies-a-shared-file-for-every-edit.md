# A replay copied a shared file for every edit

**Open.** Each edit still reads the whole file, as the replay may read any of it.

**Found by** independent testing of programs that write files, by a model.

**How it showed.** 100 supersteps of 0.5 s took 16 s to replay, with a file of 63 MiB. No release has it.

**Cause.** Each edit emptied the shadow and wrote all of it anew.

**Fix.** Only the blocks that differ are written.

**Cost.** None.

**Test.** None, as it is a matter of time alone.
