# The control store: one fresh etcd for each run

A recovery has 1.5 s, and detection takes 0.8 s of it. The crashed machine may be a keeper, even
etcd's leader, and the new view must still commit and reach every agent. A run also has to find or
found its store with no outside service, and keep it through hundreds of crashes.

Figures are from `tests/control`, with Debian's etcd 3.4.23 on loopback, on one 32-core host that was
shared with other work at load averages of 60 to 100. No real network was measured. The long runs are
`control_tests --gtest_also_run_disabled_tests --gtest_filter='*Measure*'`.

## Failover

From the request until the transaction has committed and six agents have heard, in 16 runs each (15
for the killed leader). The request is made at the moment of the fault, unless stated.

| fault | median | worst | three voters again, after a further (median, worst) |
|---|---|---|---|
| follower killed | 10 ms | 70 ms | 329 ms, 465 ms |
| follower frozen | 10 ms | 104 ms | 844 ms, 971 ms |
| leader killed | 610 ms | 1,136 ms | 345 ms, 730 ms |
| leader frozen | 603 ms | 1,015 ms | 1,049 ms, 1,867 ms |
| leader frozen, request 0.8 s later | 9 ms | 145 ms | 902 ms, 1,316 ms |

- **Elections** use a 50 ms heartbeat and a 350 ms timeout, so they start before detection ends. The
  price is idle CPU: 3 to 5% of a core for each member, and under 1% for its agent.
- **Requests are hedged.** One that reaches a frozen keeper gets no error, so a copy goes to the next
  keeper after three times the last call's duration, and the wait then doubles, up to 1 s. The table is from before
  it doubled ([why](scale.md#12-the-store-choked-again)). Copies must be harmless even after a key has been erased
  again, so each transaction is nested in one that checks and stamps a slot key (`Ticket`). The wait
  also grows with the size: with a fixed wait, a 2 MB transaction timed out in a sanitizer build.
- **Each agent watches two keepers.** Noticing one silent keeper within 100 ms would take ten
  messages a second to every agent. A second stream costs one more message for each change.

## Founding

Listing all join hosts in `--initial-cluster` would let a late or returning host start under an
identity that had already been used, and gives the store no fresh name. So the join hosts first sign a
charter, which names a random store and the very agents that answered, and it takes a majority.

Join hosts that all come back with empty disks know only each other. The keepers therefore call on
them every 200 ms, and nobody founds before listening for 300 ms. A join host that is silent, and does
not refuse, is waited for for 2 s.

| start | median | worst |
|---|---|---|
| five agents | 919 ms | 1,503 ms |
| one of three join hosts missing | 1,601 ms | 2,036 ms |

**A thousand agents never joined at first.** All of them connected to etcd at the same instant, gave up
on slow handshakes, and tried again; nothing had settled after 60 s. Now greetings wait 8 s, each
greeting says how many agents are calling, and every agent delays its connections by a random share of
3 ms for each caller. With 1,000 agent processes on the one host, all had joined and written a key
7.9 s and 8.8 s after the join hosts started (two runs). A change then reached all of them in 45 to
81 ms, a frozen leader included. With `GOMAXPROCS=1` that test did not finish in 60 s, and idle CPU
barely differed between 1, 2 and 4, so it is 4. Keepers with two cores are unmeasured at this size.

## Healing

The agent beside etcd's leader makes one change at a time, by the rules in `healing.hpp`, and writes
the resulting roster into the store, where every agent watches it.

**Snapshots were a wrong guess.** With `--snapshot-count=1000`, meant to bound memory, a handover of
all three keepers under load took 1.2, 6.2, 11.8 and 12.2 s, and four other runs did not finish. The
new member's announcement of itself never returned, probably because it arrived inside the snapshot.
etcd tries again only after 5.7 s, and by then the healer had given up. With the default count of
100,000 a new member replays the log, and the same handover took 2.8 to 3.3 s. A learner that is
silent but listening now gets 30 s, which also covers a run long enough to snapshot.

Replay has a price: it grows with the number of keepers replaced so far. In one run in which every
crash took a keeper:

| keepers lost | crash to three voters (median, worst of 64) | etcd's memory | its disk |
|---|---|---|---|
| 64 | 0.37 s, 0.97 s | 64 MB | 122 MB |
| 128 | 0.49 s, 0.73 s | 65 MB | 122 MB |
| 256 | 1.1 s, 4.1 s | 70 MB | 122 MB |
| 320 | 2.9 s, 6.9 s | 72 MB | 122 MB |
| 448 | 2.2 s, 18 s | 70 MB | 122 MB |

The store serves throughout, but cannot survive a second keeper's crash until it is whole. In a large
fleet few crashes hit a keeper, so only the first row matters there.

## What the code assumes of etcd

| assumption | checked against |
|---|---|
| The election timeout should be ten round trips or more, so keepers must be within about 35 ms of each other. | [Tuning](https://etcd.io/docs/v3.5/tuning) |
| A learner does not count toward the quorum, and there can be one at a time. | [A commit that adopts learners](https://github.com/siderolabs/talos/commit/eefe1c21c); the handover test |
| A store of one member can grow by promotion. | [Pull request 11640](https://github.com/etcd-io/etcd/pull/11640); `OneJoinHostFoundsAloneAndGainsKeepers` |
| A request times out after 5 s plus two election timeouts. | `ServerConfig::ReqTimeout` in etcd's source |
| Watch events are ordered, have no gaps, and never split a revision. | [A summary of the watch API](https://juejin.cn/post/7220962923735564348); `EachRaceHasOneWinner` |
| A watch from a compacted revision is cancelled. | `AWatchThatFellBehindACompactionGetsTheNewest` |
| Transactions nest, and a comparison of values fails for an absent key. | `ACopyOfATransactionRepeatsItsOutcomeAndNothingElse` |
| `--unsafe-no-fsync` risks only what is read back from disk, which no member here ever does. | the `UnsafeNoFsync` comment in etcd's source; Debian's build accepts the flag but does not list it |
| The member list is local, so it needs a linearizable read before it. Founders that start together wait on each other. | not confirmed; the code is safe either way |
