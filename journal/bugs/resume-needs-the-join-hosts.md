# No resume once two of the three join hosts were gone

**Found by** independent testing, by a model.

**How it showed.** Two join hosts died, one after the other, and the job went on. After the next halt, all agents said that "2 of the 3 --join hosts must be up".

**Cause.** Only the join hosts could found a store.

**Fix.** A majority of the job's [elders](../envoys.md#founding-without-the-join-hosts) can too.

**Cost.** Such a resume waits 1 to 3 s longer for the hosts that are gone.

**Test.** `Elders.*` in `tests/control/founding_test.cpp`.
