# On busy cores, a crash in every pod choked the control store

**Found by** independent testing of the core, by a model.

**How it showed.** With 132 machines on 4 cores, at most 4 of 33 pods were protected again after 60 s.

**Cause.** The handshakes of [the crowded start](crowded-start-collapses-in-tls-handshakes.md), and three fixed limits. A member that was silent for 8 s
was killed, and one that was silent for 2 s was removed, so that all its clients connected again. And with 260 machines on 4 cores, etcd got a tenth of
a core and missed its election timeout of 350 ms again and again: it was in term 22 after 40 s.

**Fix.** Those of the crowded start. A member is judged by its own agent, which sees whether it uses processor time: one that stands still is restarted after 3 s, or
8 s without a quorum, and one that works after 256 s. The leader waits 30 s for a silent member that the protocol still wants. On a host with over ten agents for each
core, the election timeout, the wait before a hedge, `--dead-after` and the agents' chores stretch, as they did for many workers.

| machines on 4 cores, one lost in every pod | before | after |
|---|---|---|
| the script's forecast on 132 | at most 4 pods in 60 s | all in 45 s, before the limits stretched |
| `mixer` on 132 | | 12 s |
| `mixer` on 260 | no view in 75 s, and a halt, with the connections kept but the old election timeout | 38 s, and no election |

These are single runs.

**Cost.** On such a host a crash is noticed after 1.4 to 2.8 s. A member that its leader cannot reach, while both agents are seated, is replaced after 30 s in place of 2.

**Left.** The keepers of a `--local` job get no more of a full host than any other machine. With 65 machines for each core, most of a recovery goes to the
handshakes of the 550 connections that it still opens.

**Test.** `Patience.AVoterThatIsSilentButWorksKeepsItsPlace`, `AVoterThatStandsStillIsStartedAgain` and `ASilentMemberThatWorksIsNotKilled` in
`tests/control/patience_test.cpp`, and `Overload.CountsAgentsToo`. The whole case is `tests/faults/test_large_fleet.py` with `--fleet`.
