# A job read its own Zarr output in a replay

**Found by** independent testing of the clients, by a model.

**How it showed.** A job read an array, added 5 and stored it in the same place. After a crash it had added 10.

**Cause.** Files that a job writes are exempt from the checks of inputs, and the replay read the new values.

**Fix.** The request is unsafe, since the first values are gone, so it is refused at the declaration or the read,
whichever is later (`src/worker/used_paths.hpp`). Links are followed. Refusing both orders outright was the first idea,
but a test showed a sound program that writes an array and then reads it back, and that still works.

**Cost.** A program that updates a store in place must write elsewhere and rename.

**Test.** `test_writing_what_was_read_is_refused` in `tests/languages/test_zarr_replays.py`.
