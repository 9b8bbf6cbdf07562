# The job hung for ever on a cut between a seat and its partner

**Found by** independent testing of the core, by a model.

**How it showed.** With one link cut in a pod of 17, the job stood still, `running` and protected.

**Cause.** A tally leaves only once the partner has the seat's publication. Its offers were no questions, so nobody owed an answer,
and past the first 16 seats the two exchange nothing else. The simulator only ever cut a set of machines from all others.

**Fix.** An offer is a [wait](job-hangs-for-ever-when-one-link-loses-large-packets.md), and the peer of any wait that has stalled for a
second is asked. The halt names both machines.

**Cost.** An offer that is passed over gets a small answer.

**Test.** `ACopy.StallsIfItsOffersAreLost` in `tests/protocol/waits_test.cpp`, and the simulator's broken links (`tests/sim/links_test.cpp`).
