# A new keeper whose etcd was slow to start was restarted for ever

**Found by** independent testing of the core, by a model.

**How it showed.** With 2.5 s from etcd's launch to its open port, a lost keeper had no successor after 75 s and 33 starts.

**Cause.** The healer gave a learner whose port refused 2 s, then removed it and invited it again, which killed the process.

**Fix.** Each learner that fails doubles the patience with the next, for its port and for catching up, up to 64 times. A
promotion or a new choice of keepers resets that. The same case now heals in 6 s.

**Cost.** After repeated failures, a machine whose fault is mended waits up to 128 s for its next invitation.

**Test.** `Patience.ANewKeeperMayBeSlowToStart` in `tests/control/patience_test.cpp`.
