# 64 tiny input files kept a job of 64 machines from starting

**Found by** independent testing of the fixes to inputs, by a model.

**How it showed.** Status 75 after 71 s: a machine "could not tell the control store of a new input for 60 s". Resumes were as slow.

**Cause.** Every machine that had asked for room sent all copies at once, and every record was put again each second under a new key.

**Fix.** The [cure for the crowded start](crowded-start-collapses-in-tls-handshakes.md) made the script pass, in 16 s, but each machine still sent
each copy. Now only the machine whose request the store took sends them. The others take over after 1 s and a random share of 0.2 s for each machine, up to 15 s.

**Cost.** That wait, if the machine dies between its request and its copies.

**Test.** `InputPublisher.LeavesACopyToTheMachineThatAskedFirst` in `tests/agent/input_checker_test.cpp`.
