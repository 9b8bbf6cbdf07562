# A restart doubled the lines of a log that is held open, or that one pod writes

**Found by** independent testing of recent fixes, by a model. 0.4.0 doubles them too.

**How it showed.** A crash or a resume repeated the lines since the save, and those from before the loop. `tell()` on the log was wrong from then on.

**Cause.** Only closed appends to a log of several pods were known as made. Nothing told how much an open stream had written, and Fortran's appends by a seek counted as edits.

**Fix.** A rank's log is now [part of its state](../own-files.md). What follows is the first fix, which that has replaced but for closed appends to shared logs.
The agent kept a tally of what each rank appends, and noted it with its place at each write. A replay left out a write if the file's end held the same bytes from this rank, at the same tally.
A closed append goes to a shadow, which for a rank's own log is the file as it was. An opening that only wrote at the file's end counts as an append.

| rejected | why |
|---|---|
| cut the log back to its saved size | other workers and other jobs may have appended to it |
| leave out as many lines as the earlier execution wrote | [it lost rows](replay-drops-new-rows-of-an-appended-table.md) |
| leave out the lines that the log already has | ranks may write equal lines, and times differ |
| note the supersteps that have written | a buffer is emptied at other places in a replay, and an unfinished superstep has no note |

**Cost.** Each `write` to a file that is open to append waits for the agent and its note. A replay copies a rank's own log once, if it has up to 64 MiB or is opened to read too.

**Test.** The habits from `logs_alone` to `holds_logs_of_c` in `tests/faults/file_habits.py`. [Some appends were still doubled](replay-doubles-appends-that-nobody-hears.md).
