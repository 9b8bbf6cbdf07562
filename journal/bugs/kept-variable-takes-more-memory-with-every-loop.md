# A kept variable takes more memory with every loop that ends

**Found by** independent testing of the clients, by a model.

**How it showed.** 100,000 calls of a solver beside a kept `std::mt19937` took 762 MiB.

**Cause.** Each loop's end put all kept values into the journal around it. The code between loops runs again, so it needs them all.

**Fix.** After a superstep's first loop, the journal gets only the blocks of 64 bytes that have changed. Those have a budget like that of exits, beyond which the job fails with the remedy.

**Cost.** A comparison in place of a copy. A program whose loops change over 640 MiB in all, within one superstep, now fails.

**Test.** `Keep.ALoopTakesMemoryOnlyForItsChangesAndWithinABound` and `Keep.EachOfManyLoopsLeavesItsOwnValues`.
