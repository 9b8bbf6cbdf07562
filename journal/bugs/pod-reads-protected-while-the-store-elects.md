# A pod read as protected until the store had recorded its crash

**Found by** an independent check of recorded histories against the promises, by a model.

**How it showed.** With the store stalled for 2 s, a pod that had lost a machine read as protected for all that time.

**Cause.** The leader went by its members' last reports, and members by a summary that came once a second.

**Fix.** The leader withholds it while it suspects anybody, and says so in its orders. A member withholds it while it suspects its
leader or has no fresh orders, and for another pod whose news is over 2.5 s old.

**Cost.** A pause of over 0.4 s shows as unprotected for a moment.

**Test.** `OneMachine.ShowsNoPodAsProtectedWhoseLeaderIsGoneOrSilent` in `tests/protocol/machine_test.cpp`.
