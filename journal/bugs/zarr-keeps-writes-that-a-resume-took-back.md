# A Zarr store kept writes that a resume took back

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A job wrote a frame after its last job save, lost power, observed otherwise and did not write it again. The
store kept the frame, or without frames the later values, and the status was 0.

**Cause.** A resume from disks observes afresh, and only the next write put the store right.

**First fix,** in 0.3.0. The store kept each write that a resume might go back to, until a job save had passed it, and put the job's last write back at the
job's end. That took an array's room on disk once more for each save since the last job save. Until the resumed job wrote again or ended, the store
still showed the later write, also to a `read` by that job. Making each write wait for a job save would have cost a job save for each frame, and a
pod's loop cannot ask for one.

**Fix.** [A write is shown only once its causes are on disk](../causes-on-disk.md), so a resume makes it again. A run that may differ drops later writes as it starts.

**Cost.** An array without frames has no earlier write to go back to. If a run with an accepted change never writes it again, it is absent and the run fails by name.

**Test.** `test_a_resume_takes_back_no_write` and `test_a_changed_run_drops_later_writes_at_once` in `tests/languages/test_zarr_replays.py`.
