# A resume doubled two rows of a Fortran log

**Found by** the [file drill](../file-drill.md), once, with seed 238 on unshared disks. 39 more runs with the same habits passed.

**How it showed.** Rank 2 opened a stream to append in superstep 0, and held it. Each row had a letter from its process id. Two crashes took the pod back to superstep 0, and the power was cut in superstep 9 of the third execution.
The resume from 5 left rows 6 and 8 in the log, and wrote them again, with status 0.

**Cause.** The save's file had survived, and it held the rows of the *second* execution. That one had taken the save, and crashed before it counted. A whole save is kept through a rollback, since a replay comes to the same state, so the third execution's was dropped.
But the third had written the file anew with its own letter. So the file did not begin as saved, and `fate.cpp` took that as the mark of a table that is edited in place. Such a table was left alone while it stayed open.
Fortran appends by a seek, so nothing said that it was a log. The cause is older than [looks that cut nothing](../looks-cut-nothing.md).

**Wrong guess.** That a replay's write had been noted as an overwrite.

**Fix.** A difference from the save no longer says what a held file is.

| what is known of a held file that differs | its fate |
|---|---|
| All its writes were heard, and were at its end. | It is a log, and is put back. |
| It has grown, and no pod can be ahead. | It is put back, whatever it is. |
| It has grown, pods may be ahead, and nothing tells what it is: the notes are gone, or a stream of C or a mapping writes it and a replay has been there before. | All pods go back to the job save, and then the row above holds. |
| Anything else. | It is a table, and is left as before. |

The rows that leave the file go to `.polder-displaced-NAME`, unless an overwrite was heard.
The rule also ended two relatives. A table of C kept a broken row if the executions' rows differed in length. And with the notes deleted, such a Fortran log got its rows twice even if the executions agreed.

**Rejected,** on paper. To replace the save by the replay's: its copies on other machines would then be of different executions. To put back every held table: other pods may be reading what is ahead.
To name the execution in the save and in the notes: that is exact, but changes two formats, and does nothing without notes.

**A file that is too large for the save** was still taken for a table if a stream of C wrote it, and kept a broken row. Its saved bytes are nowhere, so the job now fails by name where a smaller file would take all pods back.
That also hits a growing table whose last saved page was edited through a stream of C or a mapping, and rows that differ but have equal lengths. `--accept-incomplete-save` goes on with those.

**Test.** `tests/faults/test_held_files.py`. It rewrites the rows by hand as the later execution does, and all 10 cases failed before.
