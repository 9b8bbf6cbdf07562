# A take-over overwrote the Zarr frames

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the clients

**Cause.** The heir's `Output` began again at frame 0.

**Fix.** Its count of writes is a state that the program cannot name, so it could not inherit it.

**Cost.** An `Output` inherits its count by itself, if the save has one of that name.

**Test.** None.

`test_frames_go_on_after_a_take_over` in `tests/languages/test_zarr_replays.py`.
