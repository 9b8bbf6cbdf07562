# A storm of leaders, and the ring that ends it

## The problem

A calm run of 4,096 agents on 456 real hosts evicted 196 of its own live machines in 170 s, while the median host was 60% idle. It never finished.

| evicted | count |
|---|---|
| replacement leaders, after a median of 3.3 s in office | 137 |
| first leaders | 29 |
| members on the three hosts with stolen cores | 17 |
| keepers; other members; unclear | 5; 2; 6 |

| leaders on a host, 15 to 30 s after the plan | idle | TCP segments a second | evicted by 40 s |
|---|---|---|---|
| 0 | 49% | 3,200 | |
| 1 | 16% | 9,100 | 2 of 28 |
| 2 | 0% | 11,500 | 18 of 36 |

A leader of 64 handled 1,000 messages and 1 MB a second, and the hosts' tunnels took 6.8% of a core for each 1,000 segments. That lit the fire, and the product spread it:

1. A spare in the first seat became leader and envoy at once, with 63 cold links.
2. Until all had reported, each member sent it the whole view ten times a second, and its testimony on observed values twenty times.
3. The accuser's roll call had woken its link to the spare, so the spare got no grace.
4. While the job waited for that pod, every link of the barrier was asked ten times a second.

## The rigs

| command | what it does |
|---|---|
| `polder-sim --scale N --storm 200 --crashes 4` | Nine agents share a core, a message costs 200 µs, tunnels wake in up to 2.5 s, and full queues drop packets. One core in 150 is three times as slow |
| `polder-sim --scale N --roles` | counts each role's messages and bytes, by kind |
| `polder-sim --seed 2000000000000` | random schedules with pods of 17 to 64, where a message costs 5 to 60 µs |

The cost of a message is fitted, and the result is sharp: at 4,096 machines, 150 µs gave one eviction and 200 a storm. There 96 of 100 evicted were leaders, against 85% on real machines.
The rig models neither etcd's CPU nor a forecast's start, so trust its ranking more than its seconds.

## Prototypes

Each was tried alone at 1,024 machines, over 30 s, with seeds 1 and 2.

| change | evicted alive | all step, s |
|---|---|---|
| none | 40, 20 | never |
| neighbours watch each other, and report news or once a second | 1, 2 | 17, 15 |
| a view is sent once a second, until answered | 3, 3 | 21, 22 |
| a deputy succeeds the leader | 20, 2 | never, 14 |
| a new leader gets 2 s more | 15, 8 | never |
| the planner keeps envoys in their places | 6, 30 | never |
| the barrier asks ever less often | 27, 20 | never |
| slow machines earn longer limits | 26, 22 | never |

So less traffic ends the storm, and longer limits do not. The last also halted a simulated job, and was dropped.

## The design

A pod of over 16 seats has a **ring**. Smaller pods work as before, since their leader can bear them.

| question | rejected | chosen |
|---|---|---|
| how often the ring reports | Once a second. A lease lasts 1.6 s, and must outlast that gap and a stall of 0.7 s | News at once, and otherwise every 10 ms for each seat, up to 640 ms. So a leader hears 100 a second in any pod |
| when the ring gets orders | A tenth of the pod at each heartbeat. Then the report and the orders could each be a whole gap old, and leases would lapse | News at once, and otherwise in answer to a report. A leader that falls behind then merges its answers |
| who watches a member | Its neighbour. Two that crash together would hide one of them for 1.3 s | Its partner, which is half a pod away and in another domain. If both die, the save is lost anyway |
| who evicts | The guardian. It knows of no spares, and 61 accusers could race | The guardian only tells the leader, which asks the member, and then witnesses as before |
| what renews a lease in the ring | Any orders, with a probation after a gap. Gaps are now normal, so stale orders would pass | The time of the member's own last report that the leader has answered |

Things that we got wrong at first:

- **Two neighbours took 0.7 and 1.5 s to be evicted.** Their guardians noticed at different times, and the first view began the second case afresh. A leader now waits up to 250 ms for its other open cases.
- **A recovery took a whole gap longer.** Members heard of the view before their leader, which dropped their reports. They now wait for its call.
- **The new schedules showed an old gap in the judge of links.** It tries one link at a time. Between a case that lapsed and the next, another link's wait could pass the cut-off and halt the job. That moment now counts as mending.
- **Then a leader and its deputy took 0.9 and 4 s,** as the second deputy's witnesses had cold links. The deputies now get the tips too, and evict with a leader those who were lost along with it: 0.7 to 0.8 s for three.
- **A train of 200 ms pauses ended leases.** The ring's beats went by the clock that leaves pauses out, and leases by the real one.
- **Fewer messages were not enough for real TCP.** Orders of 3.6 KB took three segments, and a leader still passed 1,300 a second. A member now hears only of the holders of the seats that it holds.

## Offices

A view names its leader and deputies, and they keep their offices while they keep a seat. A lost leader's goes to the deputy that proposes the view, since that one is known to live.
The root must fill the first seat, where the job's lines arrive, so its heir trades seats with the spare. Parting the root from that seat would have changed the barrier, the printer and the archive.

A leader hands over by itself if the quickest quarter of its members' round trips take 100 ms more than the least, or if it is slow and there is no spare. That is a planned move at a save, so it costs a restart and no rollback.

The median round trip would be the plainer measure. But it is also high where most hosts are crowded, and every pod would then restart in turn for nothing.
A handover with no restart at all would need terms apart from views. Orders, logs of observed values and the pod's rounds all go by the view's number, so we did not build it.

**Tried, and taken out: a leader that falls silent within 10 s of a near miss loses only its office.** It saved one of the two live leaders that the rig still evicted at 1,024 machines.
But a busy leader has near misses, and may then really crash. With real agents that happened in three runs of ten, and cost a second view and 0.9 s. A crash must be noticed within a second, so the code is only [a patch](storm-of-leaders-near-miss.patch).

## Load that a suspicion adds

An overloaded leader missed dozens of reports at once, and tried each member before four witnesses. The deputies' witnesses meanwhile asked the leader 160 times a second.
A leader that misses more than two reports with no tip now waits 3 s, and witnesses ask a third as often.

One longer limit stayed. Until all of a ring's first workers have begun their rounds, a machine gets 2 s more. A real first leader was evicted in that time, in one run of ten.

## Gains

These are for the crowded rig, in the order of the work. Nearly all that is left is on the core that is three times as slow.

| after | evicted alive at 1,024, seeds 1 and 2 | all step, s | a leader's messages and KB a second: stepping; waiting |
|---|---|---|---|
| nothing | 68, 35 | never | 1,204 and 1,860; 1,100 and 1,173 |
| the ring, and rarer repeats and questions | 1, 1 | 18, 16 | 586 and 1,067; 447 and 603 |
| smaller orders, fewer bulletins | 1, 1 | 14, 20 | 575 and 619; 343 and 316 |
| offices, and the longer first limit | 1, 1 | 13, 19 | the same |
| less load from suspicions | 1, 1 | 13, 19 | |

With the first three and the succession in place, we took each change out by itself. These are seeds 1 to 3 at 256 machines, where the old code evicted 75.

| without | evicted alive | all step, s | a crashed leader's pod restarts after, s |
|---|---|---|---|
| nothing | 1, 0, 0 | 13, 14, 12 | 0.9, 0.9, 0.8 |
| the ring | 21, 6, 8 | never, 26, 28 | 1.1, 0.8, 0.9 |
| rarer views and testimonies | 1, 1, 0 | 12, 17, 12 | 0.9, 0.9, 0.9 |
| the barrier's rarer questions | 1, 1, 1 | 13, 16, 19 | 0.8, 0.9, 0.9 |
| smaller orders and fewer bulletins | 0, 2, 0 | 12, 15, 13 | 0.9, 0.8, 0.8 |
| a deputy's succession | 2, 0, 1 | 12, 14, 12 | 3.8, 3.1, 1.4 |

So the ring ends the storm, and the succession shortens a recovery. The rest is within the noise of three seeds here, and shows only in the counts. While the job waits, the barrier's rarer questions take an inner seat from 1,016 messages a second to 115.
With four crashes at 256 machines, the lighter suspicions took the live evictions of seeds 1 to 4 from three to one.

### With real agents

Both tests ran on a host of 32 cores that was busy with other work.

| test | before | with the ring and the succession, at a load of about 300 | at the end, at a load of 500 to 1,000 |
|---|---|---|---|
| two pods of 64, whose second leader and spares carry 1,200 packets a second. That leader crashes | 1 to 4 evicted alive, in each of four runs | none in nine runs of ten | none in ten of ten. The next view came after 1.0 to 1.9 s, and once 4.1 s, with links that take 0.5 s to wake |
| a forecast on 64 agents that share two cores. A member crashes | 14 and 16 evicted alive | at most one, in ten runs | at most two in 8 runs of 10. Others had a chain of five to seven |

## What is left

- **Where processors are that scarce, one crash can still set off a chain.** From the names of the evicted, one leader after another is starved while all workers start again. The longer first limit could also apply to a view whose predecessor made no progress. We have not tried that.
- **The goal of 300 messages a second is missed** for the root and the leaders. A save takes about ten rounds of orders and reports with all members, and a leader with eight children trades 60 to 100 bulletins a second.
- A machine that crashes along with its partner, or before their link has woken, is missed only by its reports, after up to 1.3 s.
- A host that stalls for a whole second cannot be told from a crash within a second.
- None of this has run on real machines.
