# A new layout garbled the earlier Zarr frames

**Found by** independent testing of the clients, by a model.

**How it showed.** After a `relayout` between two frames, 1,580 of the first frame's 1,600 cells read wrong.

**Cause.** Each write took its chunks from the tiles of the moment, and `.zarray` describes all frames with one size.

**Fix.** Frames take their chunks from the layout at the declaration, and later frames from the stored `.zarray`. The
second is for a job that began under the last release. Keeping the size in a state would have changed the declarations
of saved programs.

**Cost.** After a new layout more chunks are shared, and so written twice. Each worker reads `.zarray` in each phase.

**Test.** `test_frames_outlast_a_new_layout` in `tests/languages/test_zarr_replays.py`.
