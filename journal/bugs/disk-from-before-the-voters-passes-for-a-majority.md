# A disk from before the voters passed for a majority

**Found by** the simulator, once it drew hung disks.

**How it showed.** A resume went on from superstep 2, although job save 6 had been reported and its disk came 1 ms later.

**Cause.** One machine's disk hung from the start, so no voters were named. Another wrote its part of a save, and was evicted. Its
record had no voters, which any disks are a majority of, and with that save the plan saw no reason to wait.

**Fix.** A plan that rests on such records waits for stragglers, as one does that finds no save.

**Cost.** 3 s for that resume, and for one of a save of `b48aecc`, which has no voters.

**Test.** `WaitsForMoreDisksIfTheseAreFromBeforeTheVoters` in `tests/protocol/planner_test.cpp`.

**Left.** If the newer disk comes later still, it refuses to join, names its save and keeps it, as it does beside blank machines.

**Tried in 0.4.0.** It is no loss. Since 0.3.0 a job's first plan names its voters, so only a record of 0.2.0 can lack them. The late disk stays out and keeps its save. If the others have printed or saved by the next resume,
that is refused for [two histories](../one-chain.md), and the late save can be chosen. Otherwise it is resumed. See `Chains.ASaveThatComesVeryLateIsKeptAndOffered`.
