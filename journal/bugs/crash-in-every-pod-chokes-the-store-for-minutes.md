# On busy cores, a crash in every pod chokes the control store

**Found by** independent testing of the core, by a model. **It is open:** two causes are removed, but the case was not run again.

**How it showed.** With 132 machines on 4 cores, at most 4 of 33 pods were protected again after 60 s.

**Cause.** Slow calls were hedged on new connections. `QuorumGuard` then took the busy members for hung and killed them, so
that every machine had to connect again.

**Done.** A silent member that uses processor time gets 256 s, and only one that stands still gets 8 s. For the hedging, see
[the crowded start](crowded-start-collapses-in-tls-handshakes.md). The healer still gives a silent voter a fixed 2 s in a fleet
of up to 256 machines, while the other two answer.

**Cost.** A member that runs without ever answering is restarted after 256 s, so a job without a quorum halts first.

**Test.** `Patience.ASilentMemberThatWorksIsNotKilled` in `tests/control/patience_test.cpp`. The whole case has none.
