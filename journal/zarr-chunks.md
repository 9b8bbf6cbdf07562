# Writing Zarr from uneven tiles

Zarr's chunks are a regular grid, and tiles are not: 101 rows over 3 workers is 33, 34 and 34. Some chunk
then has several owners. None of the rejected options was built.

| option | verdict |
|---|---|
| The chunk's writer reads it with `get`. | Closed arrays cannot be read, and they are the fast ones. |
| Stage it in an open array or a mailbox. | Declaring either makes every boundary of the job wait for everybody. |
| Stage it by a transfer. | That runs at every boundary, not only when a frame is due. |
| Each owner writes its bytes into one file. | No compression, and unsafe on NFS where two hosts share a page. |
| Each owner leaves a piece on disk, and one joins them. | Chosen. It costs nothing between frames, and even tiles have no pieces. |

A pod may replay a write after the others have removed their pieces. Pieces go only after the join, so a
missing piece beside an existing chunk means that the work is done.

A frame is marked complete by the array's shape, which every reader already obeys. A writer cannot tell
a replay from a new run into an old store. Keeping the larger shape would show an old run's frames as
new, so the shape follows the writer, and steps back during a replay of rank 0.

The flood model keeps [its own writer](flood-results.md). It also runs with no `Job` or no shared folder, writes
into a staging folder, and needs coordinates, a reference system and a no-data value.

## Replays and resumes, since then

A replay
changes nothing of a write that is over, which the file `.progress` tells it. To know a replay from a resume, the group's first worker
[observes](../docs/programming.md#observed-values) in each write. A new run starts again at frame 0, and a resume or a take-over at the frame of its save.
It fails if the frames before that one are gone, or another job's.
If a resumed job ends without repeating a write, the store goes back to the write before. For that, `.polder-kept` holds each
write that a save fell on, until a job save has passed it: a whole array, or the metadata of frames.
