# A reader saw two Zarr writes mixed during a replay

**Found by** independent testing of the clients, by a model.

**How it showed.** While one pod replayed, a reader got a whole-looking array with 300 cells of each of two writes.

**Cause.** The replaying pod wrote its old chunks again, and only rank 0 withdraws `.zarray`.

**Fix.** The mark of
[zarr-replay-overwrites-chunks-of-a-newer-layout](zarr-replay-overwrites-chunks-of-a-newer-layout.md). It also ends the
stepping back of the shape while rank 0 replays, for `Mosaic` and `Drafts` too.

**Cost.** See there.

**Test.** `test_a_replay_leaves_the_store_alone` in `tests/languages/test_zarr_replays.py` reads the store in the middle
of the replay.
