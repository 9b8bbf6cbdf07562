# Closed boundaries do not order first changes to a file

**Open.** Not tried. It needs each change of a calm job to read the notes under a lock.

**Found by** independent testing of programs that write files, by a model.

**How it showed.** With no fault, the file ended with superstep 98 and not 99.

**Cause.** A closed boundary waits only for a worker's sources, and a first execution reads no notes.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_the_later_write_stands_behind_a_closed_boundary` in `tests/faults/test_shared_files.py`.
