# A Zarr store keeps writes that a resume took back

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the clients

**Cause.** A job wrote a frame after its last job save, lost power, observed otherwise and did not write it again. The store
kept the frame.

**Fix.** A resume from disks observes afresh, and the store is put right only by the next write.

**Cost.** None yet: the bug is open. The mark that stops replays moves back when a resumed job writes again, but nothing acts
if it does not. The cure needs what a write replaced to be kept until a job save has passed it, and workers do not yet learn
of job saves.

**Test.** None.

`test_a_resume_takes_back_a_write_that_it_does_not_repeat` in `tests/languages/test_zarr_replays.py` is expected to fail.
