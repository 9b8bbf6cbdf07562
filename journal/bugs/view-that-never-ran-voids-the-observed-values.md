# A view that never ran voided the surviving copy of what was observed

**Found by** simulator seed 740111800 at `cd084d8`, and then on real processes by independent testing of saves, by a model.

**How it showed.** A protected pod lost a domain, with m2 and m5. View 3 gave m2's seat to a spare that had just died, and still
listed m5, so both holders of one seat's log in that view were dead. It never ran, but the job halted.

**Cause.** An older log counted only if a holder from each later view was there. No survivor could tell that a view had not run,
since a value could leave its seat before all had that view's ruling.

**Fix.** No value leaves until every seated machine has said that it has the ruling. So one that never had it knows that the view
added nothing, and testifies to that.

**Cost.** In a program that observes, one more message to the leader and back at each new view.

**Test.** `ObservationLogs.OfAnOlderViewCountIfNoLaterOneHadItsRuling` in `tests/protocol/observations_test.cpp`. The seed draws
other faults since the simulator has several drains.
