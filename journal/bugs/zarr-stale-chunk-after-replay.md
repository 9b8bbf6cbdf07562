# A replay took away a piece of a newer Zarr write

**Found by** independent testing of the clients, by a model.

**How it showed.** One pod replayed a write while the other had yet to join the pieces of the next. A million cells kept
the older values, with status 0.

**Cause.** Pieces have the same names in every write of an array without frames. The replay removed its own, and the
joiner took a missing piece for a replay of its own.

**Fix.** The mark of
[zarr-replay-overwrites-chunks-of-a-newer-layout](zarr-replay-overwrites-chunks-of-a-newer-layout.md) also keeps a
replay from writing or removing pieces once a later write has begun. Numbering the pieces was written first and taken
back: a save of the last release can lie between two phases, with pieces under the old names.

**Cost.** See there.

**Test.** `test_a_replay_leaves_the_pieces_of_a_later_write` in `tests/languages/test_zarr_replays.py`.
