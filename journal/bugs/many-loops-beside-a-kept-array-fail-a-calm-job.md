# 700 loops that change a kept MiB fail a calm job

**Found by** independent testing of the fixes to variables, by a model.

**How it showed.** The job failed, even with `--protect off`. Release 0.4.0 finishes it in 1.0 GB, or 2.6 GB with saves.

**Cause.** The fix for [a kept variable's growing memory](kept-variable-takes-more-memory-with-every-loop.md) set a limit of 640 MiB. It is met late, and also where no save is ever taken.

**Fix.** Beyond that limit, the job fails only once the memory could not hold five times the changes, as a machine with its saves must.

**Cost.** A program that would never end its growth fails later. With many workers on a host, it meets the general check of memory first, whose message does not name the variables.

**Test.** `Keep.LoopsMayChangeWhatTheMemoryHolds`. `Keep.ALoopTakesMemoryOnlyForItsChangesAndWithinABound` now sets a limit of 2 GiB for its refusal.
