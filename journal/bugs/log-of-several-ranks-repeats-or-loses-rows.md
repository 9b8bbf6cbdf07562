# A log of several ranks repeats or loses rows if it is held open or rotated

**Found by** independent testing of programs that write files, by a model.

**How it showed.** All ranks kept one log open, and a crash doubled the crashed pod's rows since the save. A resume lost saved rows of a shared log that was renamed and begun anew. Both ended with status 0.

**Cause.** A replay can leave out a whole opening to append, but not a part of one. After a rename, nothing tells under which name a rank's rows lie. No one rank's save can hold the file.

**Fix.** The job fails in a calm run, at the first boundary with a held log, or at the first append after the rename. See [refusing in calm runs](../refusing-in-calm-runs.md#a-log-of-several-ranks).

**Cost.** `logging.basicConfig(filename="log")` on all ranks now needs a name for each rank, or `--unprotected log`. So does a lock file that all hold in append mode.

**Test.** `tests/faults/test_shared_logs.py`.
