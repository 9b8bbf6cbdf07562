# Closed boundaries did not order first changes to a file

**Found by** independent testing of programs that write files, by a model.

**How it showed.** With no fault, the file ended with superstep 98 and not 99.

**Cause.** A closed boundary waits only for a worker's sources, and a first execution read no notes.

**Fix.** Before a file that has changed lately is replaced, the agent reads the notes. If a rank that is ahead has replaced it, the change goes to a shadow. If one that lags is just changing it, the agent waits until that has closed it, for at most half a second.
We had thought that this needs a lock, which a paused host would hold.

**Left.** The lagging rank's bytes still land last if it keeps the file open for longer. Appends and edits in place land in the order in which they are made.

**Cost.** Such a replacement reads the news in each agent's notes. New files, and those from well before the job, pay one `stat`.

**Test.** `test_the_later_write_stands_behind_a_closed_boundary` in `tests/faults/test_shared_files.py`.
