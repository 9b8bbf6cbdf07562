# A Zarr store kept writes that a resume took back

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A job wrote a frame after its last job save, lost power, observed otherwise and did not write it again. The
store kept the frame, or without frames the later values, and the status was 0.

**Cause.** A resume from disks observes afresh, and only the next write put the store right.

**Fix.** Workers now hear which job save is on disks. If a save has fallen since the last write, the next one keeps what it
replaces (`src/zarr/kept_write.hpp`) until a job save has passed it. At the job's end, the group's first worker puts the job's
last write back if the store shows a later one. The mark names its job, so a job that writes nothing leaves another's store alone.

We weighed making each write wait for a job save of all that was observed. That costs a job save for each frame, and a pod's loop
cannot ask for one.

**Cost.** An array without frames takes its room on disk once more for each save since the last job save, if it is written that
often. Its first worker renames all chunks in such a write.

**Test.** `test_a_resume_takes_back_a_write_that_it_does_not_repeat` and `test_a_store_keeps_few_old_writes_and_none_in_the_end`
in `tests/languages/test_zarr_replays.py`.

**Left.** Until the resumed job writes again or ends, the store still shows the later write, also to a `read` by that job.
