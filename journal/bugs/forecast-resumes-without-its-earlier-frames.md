# A forecast resumed without its earlier frames, or on another's

**Found by** independent testing of the connectors and of the operator's tools, by models.

**How it showed.** With `--out` lost, or used by a trial in between, a resumed forecast ended with status 0. Its first frames were NODATA, or the trial's.

**Cause.** Only `Output` checked its earlier frames. `Mosaic` and `Drafts` did not.

**Fix.** All kinds of frames share one check. Frames cannot be computed again without starting over, so the resume fails and names them. A warning matters more than its frames, so the message also names a file that lets the forecast go on without them.

**Cost.** As for [the same check within a write](resume-within-a-zarr-write-publishes-lost-frames.md).

**Test.** `test_a_forecast_needs_its_own_frames_or_leave_to_do_without` in `tests/languages/test_lost_frames.py`.
