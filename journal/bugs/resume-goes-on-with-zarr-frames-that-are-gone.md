# A resume published frames that had no chunks, or were another job's

**Found by** independent testing of the Python interface and Zarr, by a model.

**How it showed.** With the store moved away, the shape was 6 and three frames read as uninitialised memory, with status 0.

**Cause.** Nothing checked the earlier frames.

**Fix.** Before a further frame, `Output` fails the job unless the store has them and its mark names no other job.

**Cost.** A job whose store is cleared cannot go on until it is put back.

**Test.** `test_a_resume_needs_its_earlier_frames` in `tests/languages/test_zarr_replays.py`.
