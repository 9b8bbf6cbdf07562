# The control store: one fresh etcd for each run

Hedged requests and remote watches, which this entry describes, have since given way to [envoys](envoys.md).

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

## From a silent crash to the next step

On real machines a pod once took 3.3 s to go on, and we blamed the election. `tests/faults/test_recovery_times.py` freezes
whole machines of an 8x3 job with 8 spares and little state. We traced every call to the store in it, before `d340186` and
after `d58919a`. The two builds ran side by side, at a load of 80 to 180 on 32 cores. "Starved" puts all 32 machines on two
of those cores, behind `bench-delay-line` with a round trip of 2 ms and 0.5% loss.

Seconds until the slowest pod had stepped, as median and worst of 12 crashes:

| lost | loopback, before | after | starved, before | after |
|---|---|---|---|---|
| a machine that keeps no store | 0.74, 0.79 | 0.74, 0.79 | 0.86, 0.94 | 0.90, 1.10 |
| the root | 0.81, 0.84 | 0.78, 0.83 | 1.03, 1.17 | 1.02, 1.11 |
| etcd's leader | 0.80, 1.25 | 0.79, 0.86 | | |
| a machine, and the leader 0.55 s later | 1.12, 1.57 | 0.99, 1.23 | 1.49, 1.94 | 1.21, 1.44 |
| one in every pod, with a follower (10 crashes) | | | 1.77, 2.13 | 1.68, 1.89 |
| one in every pod, with the leader | 0.94, 1.00 | 0.81, 0.84 | 1.75, 1.96 | 1.81, 2.28 |
| the same again (14 crashes) | | | 2.02, 2.52 | 1.94, 2.63 |

No run evicted a live machine, and no limit of detection or of elections was changed.

| part | takes | what we did |
|---|---|---|
| detection | 0.7 s | Nothing. It is what keeps pauses from being evicted |
| the election | 0.3 to 0.65 s | Nothing. It runs during detection, unless the leader dies second |
| a request that died with the leader | until its next copy, up to 1 s | A read that fails with "leader changed" goes again to the same keeper, not to the next, which may be the dead one. The first reply of a new term repeats all other calls |
| a request to a dead keeper | three times the last call, up to 1 s | That call may be minutes old, from a busy start. After 2 s of quiet the wait is now at most 150 ms |
| pods that want the same spare | 0.1 s or more a round, and up to three rounds | Each pod begins at its own place in the list of spares |
| from the new view to the choice of a save | 2 ms, or 10 to 70 ms starved | Nothing. No watch has to reconnect first, as each agent has two |
| starting workers, with little state | 0.03 to 0.1 s, or 0.15 to 0.5 s starved | Nothing |

**A starved store is not cured.** With a crash in every pod, replies took up to 1 s there, because the keepers shared two cores with
24 starting workers. Listing the spares once, not every 100 ms, gave 2.03 and 2.36 s beside the last row, so we dropped it.
The shorter first wait can add copies to such a store, which has not been tried with 64 pods on real machines.

**Under `storm`, the store is not the cost.** This has `district`'s cells on each machine, with one worker where that has four:

    polder-bench local polder,tiny,wet,storm,cells=3072,spares=2,gap=10,steps=1000000,limit=130,round_trip_us=1500,seed=601,digest=0000000000000000

At `d4a933a` its 12 crashes took 1.15 s at p50 and 1.52 s at worst, and its 160 pauses evicted nobody. The view came after 0.69 s
(0.87 at worst). The other 0.45 s (0.89) are the spare's fetch of the save, the workers' start, and a status that is up to 0.3 s
old. On real machines a byte costs [ten times as much](slow-networks.md), so the fetch is the likely rest of their 1.8 s. We did
not measure that. A spare could begin to fetch while the machine is only suspected, 0.3 s earlier.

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

## Members that die while their agents live

The healer needs a quorum to add a member. Two killed etcd processes therefore left a dead store for good. Nothing noticed,
since a calm job makes no call, and `protected` only compared the roster with the wish. The next crash halted the job.

| option | verdict |
|---|---|
| `--force-new-cluster` on the survivor | Its log may lack a write that the other two had committed, and a lost view would seat one spare twice. |
| Found a new store and refill it from the agents | The same doubt, and a second founding protocol. |
| Always start a dead member again from its data | Works, but changes the common case, which the healer handles with no trust in old data. |
| The same, but only without a quorum | Chosen. It is the ordinary restart of a raft member. |

Members run with `--unsafe-no-fsync`, so their data is whole only while the host has stayed up. A live agent proves that.
A member whose log has been deleted is never started: it would have forgotten its votes.

Each voter's agent asks all voters for their status four times a second. Other agents do not, as a fleet's probes would be the
store's main load. They go by their watches, which etcd ends when it has no leader. A member that is stopped answers nothing,
and is killed after 8 s. That is long because a store that a thousand starting agents overload looks the same, and a restart would
only add to its work. We did not measure that case again.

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
| `--unsafe-no-fsync` still writes the log, so it outlives the process if not the host. | `MembersThatAllDieUnderLiveAgentsComeBackWithEveryWrite`; Debian's build accepts the flag but does not list it |
| The member list is local, so it needs a linearizable read before it. Founders that start together wait on each other. | not confirmed; the code is safe either way |
