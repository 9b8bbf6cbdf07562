# One small input for each rank flooded the control store

**Found by** independent testing, by a model.

**How it showed.** On 24 machines, each keeper took over 800 MB.

**Cause.** Each machine had its own limit of 16 MiB of copies, and stored them all.

**Fix.** A record goes out first, with the size of its file. Only the first 16 MiB or 512 in the store's order are then
stored. A machine's own further copies stay in its memory and its saves.

**Cost.** One more round trip to the store for each batch of new small files. A newcomer refuses a changed file that
found no room.

**Test.** `StoresNoMoreCopiesThanTheWholeJobMayHave` in `tests/agent/input_checker_test.cpp`. It uses the new types,
so only the script was seen to fail before.
