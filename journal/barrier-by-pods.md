# A barrier that follows the pods, and offices on hosts of their own

## The problem

This goes on from [the storm of leaders](storm-of-leaders.md). With rings, 4,096 simulated machines stepped, but three things still lay on the machines that could least bear them.

- **The job's barrier ignored the pods.** Its first 16 seats were the top, and each seat had 16 children in the order of seats. So all 255 inner seats were in pods 0 to 3, the root and four leaders among them, and about 4,000 links crossed between pods. On 448 real machines, one that was evicted alive was a deputy and a top seat. It had no idle time for 30 s, while the median machine was 96% idle.
- **The plan moved envoys.** On 456 hosts, places 0 and 57 of a block share a host, and a pod takes only one of them. The planner chose by name, and filled the hole with a machine of another block. In the real run 18 hosts got two leaders each, and lost 18 of those 36. Hosts with one lost 2 of 28.
- **A leader was also an envoy,** at 66 messages a second.

All figures below are the simulator's, mostly of one seed. Real agents have run this only as 130 processes of one host.

## The tree

Each pod hangs below its head, and only heads deal with other pods. With 64 pods of 64, 84 links cross, and each pod has eight inner seats.

| question | rejected | chosen |
|---|---|---|
| who is the head | The leader, which knows the other pods already. It is the busiest machine | The middle seat. Officers sit at one end of a pod, and keepers at the other |
| how the root gets the lines | As a top seat, at 70 subtotals a second | As a leaf. A closed round's total goes down that one path |
| how heads are joined | The leaders' tree: 63 links, and one more hop. A top of 16: 168 links | All at the top if there are up to 16. Otherwise 8, with 8 below each |

Tallies merge in any order with the same bits, and no save holds anything of the tree. So results and saves are as they were.

The tree costs two more hops at some sizes. This is the median of 100 empty open rounds of the job in ms, with [hops of 0.3 to 1.2 ms and 60 µs a message](waiting.md#the-barriers-shape). Closed rounds wait for no total.

| machines, pods | 32, 8 | 32, 2 | 192, 64 | 192, 3 | 448, 64 | 1,024, 16 |
|---|---|---|---|---|---|---|
| by seats | 4.1 | 4.2 | 5.0 | 5.1 | 7.0 | 7.7 |
| by pods | 4.1 | 4.0 | 6.6 | 6.6 | 7.0 | 7.6 |

## Each change's gain in messages

These are messages a second, in and out, of the busiest machine in the role, from `polder-sim --scale N --roles`. Totals also move by up to 100 with the number of saves that fall into the measurement, so each row gives the kind of message that its change touches.

| change | machines | what | before | after |
|---|---|---|---|---|
| the tree | 1,024 | the root's subtotals | 70 | under 17 |
| | | a deputy, in all: stepping; waiting | 214; 109 | 122; 74 |
| | | a keeper, in all, while a pod recovers | 283 | 52 |
| | | the busiest inner seat, in all, while a pod recovers | 252 | **312** |
| a seat that is asked for its subtotal asks only those below it | 1,024 | the same | 312 | under 167 |
| a ring's leader is no envoy | 1,024 | its store letters, stepping | 68 | under 16 |
| news goes only to the leaders whom it concerns | 4,096 | the root's bulletins: stepping; recovering | 101; 98 | 78; 63 |
| | 1,024 | the same, stepping | 76 | 77 |

The tree alone made a recovery dearer for heads. One late seat had the root ask, and each seat that was asked then asked upwards too, until the whole tree wanted a total that only the root needs.

## Each change's gain at the start

This is `polder-sim --scale 4096 --storm 200` without slow cores, in seconds. Each row adds one change. The plan comes at 3.3 s, and workers take up to 5 s to start and 2 s for their opening rounds.

| | all leaders seated | all workers starting | all step |
|---|---|---|---|
| before | 5.1 | 6.9 | 13.8 |
| the tree | 5.1 | 6.9 | 13.9 |
| its links are woken while the workers start | 5.3 | 7.0 | 13.8 |
| of two machines on one host, the envoy stays in its block | 4.6 | 6.7 | 13.7 |
| offices go to hosts that have none, and to the block's envoys first | 3.9 | 6.4 | 13.4 |
| a machine asks for its pod and the neighbours in one round trip | 4.2 | 6.6 | 13.5 |

The gain of the offices may be less on real machines. A real list of hosts has the founders trade places before the plan, so pods 0 to 2 keep their first envoys anyway. The simulated list does not.
At 1,024 machines all of these took 12.2 to 12.4 s, with three seeds each: there nearly every pair of hosts has a tunnel that is awake.

We expected chains of cold links to be most of the start, and in this rig they are not. Only the two changes to the seating gain anything. The barrier's questions already wake its links side by side, and the simulated store answers in 3 ms.
The other two stay because real workers start together, and real keepers answered in seconds. That is a guess, which only real machines can check.

We did not copy the neighbours' views into each pod's opening. That saves no further round trip, and would make the plan five times as large. The store's limit on its size is what bounds a resume.

## Crashes, and real agents

With `--scale 1024 --storm 200 --every-pod`, all 16 pods were protected 3.4 s after a crash in each, and 3.7 s before the links were woken. That was with the tree alone.
Both runs had a core that is three times as slow, and evicted the live leader on it. They stepped after 17.8 and 15.8 s, against 14.0 before the tree. We did not trace that difference.
At 4,096 machines that run did not finish on a busy host, so there is no figure.

130 real agents on four busy cores (`test_envoys.py --fleet=128`) lost a machine in each pod, the root among them, stopped, resumed, and gave a calm run's digest. They evicted no live machine, with `--dead-after 10`.

## What is left: the leader

The goal was 300 messages a second for every role. Leaders miss it while they save or recover.

| a leader of 64, a second | messages |
|---|---|
| 61 reports and their answers, every 640 ms | 190 |
| two deputies | 40 |
| bulletins without news, with eight children | 56 to 66 |
| its saves, which take about 11 messages for each member | 40 to 120 in the simulator |

The gap cannot grow, since a lease must outlast it and a stall. Four relays that bundle the ring's reports for 100 ms would bring the 190 to about 80.
We did not build that. The meter of lag judges links and leaders by the round trips of those very reports, and a relay's crash would take the leases of 15 machines to their limit.
