# After a cut, a lost call to the store was repeated only after 4 s

**Found by** the simulator, at seed 200193025 and others.

**How it showed.** With a cut-off time of 6 s, a short cut and a crash halted the job.

**Cause.** The first answer after a cut counts as a lag of 2 s, and a call fixed its wait by the lag as it left.

**Fix.** The wait follows the present lag.

**Cost.** None.

**Test.** `StoreCalls.AreRepeatedOnceTheLagOfACutHasPassed`.

Other schedules of this kind [still fail](../simulator-runs.md#traced-since).
