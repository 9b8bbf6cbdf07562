# A replay repeats edits that nobody hears

**Fixed.** It is what [the order of changes](../replayed-changes.md) leaves of an [older bug](replay-overwrites-another-pods-later-write.md).

**How it shows.** Workers of two pods keep one file open across boundaries, and write the same bytes of it in different supersteps. The earlier writer replays, and the job ends with status 0 and its bytes.
The same goes for edits in place to a file of over 64 MiB.

**Cause.** Agents heard openings, and not writes. The C library's own streams and stores through a mapping pass any preloaded library.
To refuse all such files would fail the common and right program in which each rank writes its own part.

**Fix, for `write` and its kin.** Those serve Python, C++ and Fortran. Before a write over bytes that are there, the agent lists its range and position (`Overwrites`). A replay leaves out the bytes that another pod has written later.
A program in which each byte has one pod replays as before.

**Cost.** Each such write waits for the agent. In a job of several pods it adds 24 bytes to a list beside the notes, until the job ends.

| rejected | why |
|---|---|
| keep an open file on a shadow until the replay has caught up | It would miss what pod-mates write. And NFS keeps an open file's bytes in the memory of the machine that has died, so the replay must write them. |
| give a large file a sparse shadow | A program that opens it to read and write would read zeros. |
| fail if the file's digest differs after the replay | It differs for the right program too: by the interrupted superstep, and by what other pods write meanwhile. |

**Fix, for mappings and streams of C.** Their first use is noted. If a replay may then land on another pod's later bytes, [all pods go back to the job save](../going-back.md).

**Test.** `test_the_later_edit_in_place_stands`, and the habit `writes_over_each_other_through_open_files`.
