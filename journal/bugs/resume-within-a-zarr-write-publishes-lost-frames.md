# A resume within a Zarr write took lost or foreign frames for its own

**Found by** independent testing of the connectors and of the operator's tools, by models.

**How it showed.** A stop's save fell within `write()`, and the store was then lost, or replaced by another job's. The resume ended with status 0. Its first frames had no chunks, or the other job's values.

**Cause.** The earlier frames were checked only in a write's first superstep. A run that started in a later one described all frames, which satisfied every later check.

**Fix.** They are checked in each superstep of a write.

**Cost.** One worker reads two small files three more times for each frame.

**Test.** `test_a_resume_in_any_superstep_of_a_write_needs_its_frames` in `tests/languages/test_lost_frames.py`.
