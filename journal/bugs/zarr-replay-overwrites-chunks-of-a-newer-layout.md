# A replay wrote old Zarr chunks over those of a newer write

**Found by** independent testing of the clients, by a model.

**How it showed.** An array without frames was written, given other cuts and written again. After one crash, 400 of 600
stored cells held old values or noise, with status 0.

**Cause.** The writer took every phase to be harmless to repeat. That holds only while each chunk has the same writer in
every write, and nobody looks in between.

**Fix.** A file `.progress` in the array's folder counts the writes that have begun and ended. A member changes no file
for a write that is over (`src/zarr/progress.hpp`). The first member moves the mark inside `observe`, which a replay
skips and a resume or a new job does not. That is the one distinction that is needed. The mark is read after a file's
draft exists, and a successor removes the drafts' folder, so a stalled worker that wakes late cannot rename an old chunk
into place.

Three other designs were dropped. A run's id in the mark fails when pods resume from different saves, and leaves bytes
in the store that differ between runs. Digests of the content cannot tell a shorter new job from a replay. Any new
state, or a fifth phase, would keep saves of released programs from resuming.

**Cost.** Two more small synced files for the first member in each write, and one read of the mark for each file. The
first pod of a job that writes Zarr now observes, so it halts if it loses a machine and its partner at once. A stencil's
pods did so already. The time was not measured.

**Test.** `test_a_replay_leaves_the_store_alone` in `tests/languages/test_zarr_replays.py`.
`test_a_resume_that_observes_otherwise_writes_again` guards the other side.
