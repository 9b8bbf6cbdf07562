# An owner's `get` saw `update()` at once, so the result depended on the shape

**Found by** independent testing of the core, by a model.

**How it showed.** A program that updated cells and read their neighbours by index gave 36026, 7958, 2132 and 1086 on four shapes, for 192.

**Cause.** An owner read its live tile.

**Fix.** The first such read in a superstep brings the second buffer up to date, and applies the undo log to it (`Tile::committed`). The simulator's interpreter stated the old rule, and now states the promise.

**Cost.** A program that reads its own cells during an update gets a second buffer. In `for_each`, an update is logged if the program has a read of that kind. A program that counted on the old rule must read through its view.

**Test.** `tests/worker/owners_get_test.cpp`, and the simulator's random programs.
