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
| `polder-sim --scale N --storm 200 --crashes 3` | Nine agents share a core, a message costs 200 µs, tunnels wake in up to 2.5 s, and full queues drop packets. One core in 150 is three times as slow |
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
