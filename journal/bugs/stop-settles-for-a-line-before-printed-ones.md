# A stop settled for a line before lines that it had printed

**Found by** the simulator, at seed 200008886.

**How it showed.** Round 7 was printed, beyond the stop's save.

**Cause.** Workers run up to the named line. While an earlier line was being stored, the stop did not follow the named one.

**Fix.** It always does.

**Cost.** None.

**Test.** `Root.SettlesAStopForNoLineBeforeTheOneThatWorkersMayHaveReached`.
