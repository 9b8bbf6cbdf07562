# A crowded start collapses in TLS handshakes

**Found by** independent testing of the core, by a model. **It is open.**

**How it shows.** 56 machines that start on one core halt with 75, although the job fits that core.

**Cause.** Calls that time out close their connections, and the repeats take the processor that the answers need.

**Done.** A call opens no second connection to a keeper while its first awaits the handshake, and a request's limit begins
again with each step of its connection. `Store.ACallOpensNoSecondConnectionWhileItsFirstAwaitsTheHandshake` replaces a test that
asked for those second connections. That is not enough.

**Tried and taken out.** A slack of 16 times the recent handshakes' excess over 250 ms, and then also letting a call's losing
copies run to their end. The start still halted, after 88 and 94 s, now because a machine "could not tell the control store of
a new input for 60 s". With both, on an overloaded host, four tests of healing or hedging ran into their limits. The slack also
lengthens the healer's patience eightfold, which may be why.

**Not tried.** One TLS context for all connections, a longer election timeout on a crowded host, and a longer limit for the
handshakes of links.

**Test.** None in the suite. `taskset -c 0 pytest tests/faults/test_large_fleet.py --fleet=56 -k fleet_of` starts such a job.
