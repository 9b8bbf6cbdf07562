# A take-over overwrote the Zarr frames

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** The heir's `Output` began again at frame 0.

**Cause.** Its count of writes is a state that the program cannot name, so it could not inherit it.

**Fix.** An `Output` inherits its count by itself, if the save has one of that name.

**Cost.** None.

**Test.** `test_frames_go_on_after_a_take_over` in `tests/languages/test_zarr_replays.py`.
