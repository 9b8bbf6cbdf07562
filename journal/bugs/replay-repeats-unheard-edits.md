# A replay repeats edits that nobody hears

**Open.** It is what [the order of changes](../replayed-changes.md) leaves of an [older bug](replay-overwrites-another-pods-later-write.md).

**How it shows.** Workers of two pods keep one file open across boundaries, and write the same bytes of it in different supersteps. The earlier writer replays, and the job ends with status 0 and its bytes.
The same goes for edits in place to a file of over 64 MiB. `test_the_later_edit_through_an_open_file_stands` in `tests/faults/test_shared_files.py` shows it.

**Cause.** Agents hear openings, and not writes. The C library's own streams and stores through a mapping pass any preloaded library.
To refuse all such files would fail the common and right program in which each rank writes its own part.

| rejected | why |
|---|---|
| keep an open file on a shadow until the replay has caught up | Only a note at every boundary could tell when that is. And NFS keeps an open file's bytes in the memory of the machine that has died, so the replay must write them. |
| give a large file a sparse shadow | A program that opens it to read and write would read zeros. |
| fail if the file's digest differs after the replay | It differs for the right program too: by the interrupted superstep, and by what other pods write meanwhile. |

**Until it is fixed,** give each byte of such a file to one pod.

**A design.** Trace writes below the C library, as images of MPI programs do.
