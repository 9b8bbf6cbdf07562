# Bottlenecks on the way to 4,096 machines

They are in the order in which they appeared. The first eight were found in the simulator or on one 32-core host
that was shared with other work. The rest are from 48 minutes on 200 real machines of two cores, whose figures are in
[Scaling](../docs/scaling.md#on-200-real-machines).

## 1. A thousand agents never joined the store

They all shook hands at once, gave up, and tried again. [etcd.md](etcd.md) has the cure, which makes
joining take 3 ms for each machine.

## 2. Leaders called whole pods at start-up

In a simulated fleet of 1,024, one leader had 576 links. It had 88 once it waited for the neighbouring
pods' leaders to speak before asking their members.

## 3. Memory and traffic grew with the fleet

At 4,096 simulated machines, each held 1.6 MB, and 16,384 would have needed over 200 GB. We blamed the
copies of the views. There were two, and one is gone. But half of what we saved lay elsewhere: the
total of an open round carried the whole job's list of senders to every machine, which kept it until the
next save. Each branch of the tree now gets only the senders to its own seats.

| at 4,096 machines | before | after |
|---|---|---|
| a machine's memory, mean | 1,605 KB | 708 KB |
| a machine's traffic, mean | 333 KB/s | 148 KB/s |
| the busiest machine's traffic | 7,750 KB/s | 6,150 KB/s |
| the simulator's memory | 13.9 GB | 3.0 GB |

What remains is mostly the one copy of the views, at 104 bytes a machine.

## 4. The store choked on handshakes after 64 crashes

With the flood model at 64x64 on 192 machines, we froze one machine in every pod. In three runs, only 3
or 4 pods had a new view when we gave up, 5 to 25 s later. In the second, agents
took half of the host's CPU, much of it in libcrypto, and etcd a sixth.

The protocol repeats a listing or a transaction every 100 ms until it sees the result. The client took
each repeat for a new call, hedged it across the keepers, and opened a TLS connection for every attempt.
One slow moment, as when a keeper is among the dead, started more handshakes than etcd could finish. The
simulator has no TLS and could not show this, and tests with a few pods never came near it.

The client now drops a request while an equal one is under way. In the next five runs all 64 pods had
their views after 14 to 22 s.

## 5. Workers are slow to start

In a profile of start-up, the 4,096 workers took 374 s of CPU, or 90 ms each. Every one cuts the whole
terrain into pods and strips, and declares every transfer between them. About a third went into formatting
the transfers' signatures, which is now done in one step. We did not profile it again. On one host this
cost is paid for all workers at the start and again after a crash in every pod. It also starves etcd, so
the last pods hear of the plan 10 s after the first.

## 6. Everybody knew everything

Each machine still held every view, and the store sent the whole plan and every new view to all. At first
we left that, to spare messages a look-up. But it is quadratic for the store, and a simulated fleet of
16,384 ran out of memory at 44 GB.

We saw two ways to let a machine follow only some pods.

- **Watch just those keys in etcd.** That keeps the simple rule that the newest view comes in the end. But
  a watch through etcd's gateway is an HTTP/1.1 request that cannot be added to, so every newly needed pod
  would cost two TLS handshakes, and handshakes were bottlenecks 1 and 4. We did not build it.
- **Read a view when it is needed, and let peers say when to read it again.** Every letter names its
  sender's view of its own pod. Whoever lacks something asks for it, so either an answer brings that number,
  or silence prompts a read. The etcd client did not change at all. This is `protocol/directory`.

The store still announces the plan, the ending and the views of pods 0 to 2, since everybody must know the
keepers. Up to 256 machines the plan covers every pod, so such fleets need no look-ups and any of their
machines can show the whole status. Half of the simulator's protected schedules cover one pod only.

Three other things relied on knowing everybody.

- **Spares.** A pod told a spare from a seated machine by knowing all the seated. Now a machine offers
  itself under `spare/` once it has found that the plan left it out. A pod lists only the spares whose ids
  begin like its own, and widens the prefix until it has eight. Spares keep in touch with a leader that
  their id picks, and no longer all with the root.
- **Summaries.** A leader gets those that concern its branch, and one small outlook from the root for the
  job level. Members get only their neighbours'.
- **The founders** listed all volunteers every 50 ms, for a time that grows with the fleet. The gap now
  grows with it too.

| at 4,096 machines | before | after |
|---|---|---|
| a machine's memory, mean | 708 KB | 122 KB |
| from the store at start-up | 606 MB | 77 MB |
| requests to it at start-up | 8,326 | 27,599 |
| from the store, for a crash in every pod | 585 MB | 34 MB |
| requests to it for the same | 845 | 3,253 |

The price is three times the requests, and that a large fleet needs the store for its first message to a
pod. A machine makes one look-up at a time, so that it needs no new connection. The run's phases changed
too, so its traffic cannot be compared with that in section 3.

The simulator found one bug in the change: a view 0 that came before the plan left an empty view behind,
which had been harmless while the plan always supplied that pod's view. With real agents and etcd on one busy host, 264
machines in 88 pods started in 6.3 s, repaired 8 lost machines in 5.1 s, and finished with the right output
(one run).

## 7. A leader's orders during a save

In a pod of 64, the leader handled 6,600 messages and 8.5 MB a second while a save was copied. Each member's
new copy changed the list of holders, and each change went to all members at once, from the thread that
also carries the leader's halos. Members need only the news that a save is whole. The holders now wait for
the heartbeat: 2,100 messages and 1.3 MB a second, and the save takes 0.53 s against 0.52.

## 8. Live machines were taken for dead

With 4,096 workers on 32 cores, up to four live machines were evicted as a job started or ended. We suspected
blocking calls on the agent's loop, such as starting or reaping workers. So each agent logged its late turns
with its scheduler statistics, while a sampler read the kernel stacks of those that did not run.

The late agents were ready to run, nearly always just woken in `epoll_wait`. The worst waited 671 ms for a core
and ran for 2. A profile of such cores showed them in the kernel for workers: under a lock while they exited, or
clearing fresh pages while they started. Other cores went on, so the watchers were not late themselves, and
their rule of not counting their own stalls did not help.

A priority cannot take a core from a kernel that does not preempt. A watcher could look up its suspect in
`/proc`, but then a run on one host would no longer detect crashes as a fleet must. So the default of
`--dead-after` grows with the workers for each core, to 2.8 s at `crowd`. Each real crash there costs its pod
2.1 s more. The test now fails if any other machine than its victims is lost.

## 9. The step itself (open)

The first runs on 200 machines worked unchanged. In 1,000 calm steps at `dd46b17`, a step took 20.9 ms unprotected,
30.4 ms protected, and 14.5 ms in nested MPI. At `517a84e`, which sends smaller halos, 5,000 unprotected steps took 18.4 ms each.
Polder runs 21 workers on the two cores, where MPI runs 2 ranks. We did not separate that from the runtime's own cost.

The slowest pod sets the pace, and in the calm run that was the root's. We took that for the cost of the store and of the
root's duties. But with the root on another machine, other pods were slowest and the step was the same. Machines
differ by as much as those duties cost.

## 10. The harness failed the first crash, and then flattered it

The killed agent still held its port when its spare started, which ended the first `kestrel` run after 39 s. The injector
now waits for the processes to end. The report of that crash said 1.4 s, though the pod needed 3.9 s just to take a step: a
pod-mate's stale status had passed for the end of the replay. On one host there is a single status, so neither had shown.

## 11. Dear saves make long replays (open)

The interval follows the dearest pod's cost, which was often two or three times the median. Lines came about 50 s apart, and
the three crashes replayed 1,300 supersteps and more.

Pods that wait only for their neighbours also drift apart, here by up to 2,900 supersteps. A line counts only once the slowest pod has it.
So a fast pod crashed at superstep 15,000 and went back to 9,752, though it had passed the line at 13,002 long
before. It needed 72 s to get back, and the job lost about 31 s. Saves of its own, with its log, would shorten that.

## 12. The store choked again

One machine in every pod lost power, a keeper among them. Seven pods had new views within 2 s. Then none came for 11 s, and
at 20 s, the cut-off that we had set, the job halted with 34 pods still waiting. The root's keeper had both cores full while it moved only 1 to 2 MB a second.

We took no profile, but that fits bottleneck 4. Its cure dropped repeated calls, and left the copies that hedge one call: up to 15 in 5 s,
each on a new connection. The wait before the next copy came from the latency of the last copy that won, which says
nothing of those that were starved. Now it comes from the whole last call, and doubles with each copy.

In one more run, all 64 views came within 3.8 s. One run on each side does not prove the cure, since the lost
keeper may have been etcd's leader in only one. The price is a later retry after an election: with a frozen leader, a
request took 0.8 and 1.6 s in two tests, where the worst had been 1.0 s. A new leader now
[brings the retry forward](etcd.md#from-a-silent-crash-to-the-next-step).

## 13. A burst of crashes is taken for a rate

The gap between crashes was estimated as (200 s + the time so far) / (1 + rollbacks). After 64 at once that is 4 s, so pods
saved every 5 s, and steps took 32 ms in place of 22. The estimate would have needed hours to recover.

Rollbacks within 10 s cost the job one replay, and now count as one, so the same burst leaves a gap of 100 s. Only the last eight
replays count, so a storm is forgotten within half an hour, and a day of calm does not hide the next one. Each machine
keeps its own count. A spare that becomes the root starts again from `--crash-every`, which is too rare to be worth a
handover. Unit tests hold these figures. The run on real machines was not repeated.

## 14. All-to-all boundaries

In `hot`, a pod's superstep took 59 ms, but each job boundary took seconds: 20 supersteps came to about 10 s in the longer
run. Every machine sends to 189 others there. Much of the time turned out to be in the reads: see [routing.md](routing.md).

## 15. Replays, once steps and saves were cheaper (open)

Twelve machines with the same 21 workers each reproduced the gap to MPI: 7.3 ms a step against 5.3. The kernel took
the same time in both. The rest was what thin strips repeat, above all the seams ([flood-wavefront.md](flood-wavefront.md)). With
those cheaper, and [saves squeezed](copying-saves.md#squeezing-numbers), `--protect off` went from 26% slower than nested MPI to 4.6%,
the dearest pod's save from 5.2 s to 1.3, and goodput from 60.5% to 80.2%. Only one slow machine was swapped.

Two crashes now account for up to 56 of the 74 s that are lost. Saves and replays cannot come under 11% by Young's formula
while a save costs 1.3 s. So 95% needs another design: replay of only the lost seat, which would not help much while a pod has
three machines, or saves that cost a fifth as much.

## 16. What a reading found before 1,000 machines

On such a fleet an idle link can take seconds to wake, and a keeper has one core. We read the start-up, the store's traffic and the
failure detector with that in mind. The counts are arithmetic for 960 machines, and none of these faults had been seen on real machines.

| found | cure |
|---|---|
| A new member had 1.4 s to be heard, and a new leader as long to reach all its members | 10 ms for each machine of the fleet, on a link that has been idle for 20 s. Three times that at the start |
| A witness's own link to the suspect is usually idle, so it confirmed anything | Such a witness waits as long. Members keep their links to the two deputies awake, so those answer at once |
| All 63 members accused a dead leader, each with new connections to the store and to eight spares | Only the deputies do. The others follow one by one, after that same wait |
| A pod gave up on the spares after 0.3 s, and would restart twice | A third of that wait |
| A leader called every machine of a neighbouring pod whose leader was late: 512 for the root | Three of each |
| Each waiting machine repeated its offer every second: 1,000 writes and 1,000 reads | Every 10 s, once it is answered |
| Each greeted every join host up to 8 times a second, until it had joined | Every 3 ms for each caller |
| After the plan all machines call the store at once, and each hedged after 0.15 s, on a new connection | After 1 ms for each machine, up to 1 s. So long is etcd's election timeout |
| With waits spread evenly over 1 s, a third of the fleet would publish the same input's record if the store took 0.3 s. Each goes to 2,000 watches | Early waits are exponentially rarer, which leaves about 8 |
| A leader of 64 handled 1,300 messages a second | 900: while the pod is whole, most members get every fourth repeat of the orders |

`polder-sim --scale 960 --wake 3000` evicts a live machine with the first cure's wait set to zero. With it, none is evicted at 3 or 4 s. At 256 machines and 1.2 s both pass.

The changes to the store's client are not tested at size. We started 300 agents on three shared cores, and neither the old code nor
the new got all pods running, so that showed nothing. If each machine reads its own part of an input, N records still go to 2N watches.

**That was not enough.** On 1,000 real one-core machines, at `e1c45b5`, no job ran to its end. These tries cost 361 core-hours, 189 of them to start the machines.

| try | what happened |
|---|---|
| 1. All start in the same second | The join hosts could not reach each other at 3 s, and only two founded the store. A member was restarted at about 40 s. No plan, and a halt at 75 s |
| 2. The join hosts get 8 s alone, and the rest are spread over 30 s | No plan. The tunnel took 45% of a keeper's core, with 566 to 1,000 callers on the greeting port. One member was restarted and one was gone |
| 3a. `64x64` on 480, staggered likewise | A plan at 33 s, a member restarted at about 40 s, and a halt at 92 s for want of the store |
| 3b. `7x64` on 448, beside it | A plan at 33 s and three supersteps by 48 s, and no more. A member was gone by 83 s. The keepers' cores were full, and the median machine's at 10% |

The reading had counted requests, and missed what follows when a time limit runs out:

| limit | what it set off |
|---|---|
| 5 s to open a watch | Its agent greeted every join host each second, with 2 s for each, and so with a new handshake each time |
| 2 s of silence, by probes of 0.5 s; 8 s without a quorum; 5 s for the founding | A busy member was removed, killed or founded anew, and all its clients connected again |
| 0.5 s for the last join host | The store began with two members |
| 5 s for a call | Its connection was closed |

We inferred these from the code, and took no trace. Each limit now grows by a multiple of one *slack*: 30 ms for each machine beyond 256, up to 31 s. Join hosts start
first, and first greetings and reopened watches are spread over the slack. A member whose process lives gets eight slacks. It is still replaced in the end, as it may be hung.
The price at 960 machines is a start of 27 s or more, 4 to 7 s for the loss of a keeper, and up to 26 s before a returning machine is a spare.

On one host, 30 agents were told of 480 machines, and all three members were frozen for 12 s, three times, with a second between. Before, no member
outlived that, and 739 connections were opened. Now all three do, with 480. **The change has not been tried at size.** It stops the store from making its own overload worse. It does not show
that three cores can serve 1,000 machines at all.

## 17. Protection waited for the replay

After a crash in every pod, `fleet` once took 44 s to be protected. We ran `bench-swaps` at `4x3` with one spare, with 20 MiB of state a machine,
each in a network namespace whose link carried 60 MB/s. One machine of each pod was killed 6 s after a save, and started again 6 s later. One run each:

| seconds after the crashes | new views | all pods protected | three pods move to the returned machines | protected again |
|---|---|---|---|---|
| files are repaired after the replay | 0.8 | 9.1 | 10.2 | 15.5 |
| beside it | 0.5 | 2.8 | 10.1 | 13.1 |

Repair had been put off so as to leave the replay its cores. But the same work then slowed the steps after it, and a machine with two seats replays at half speed, so
the wait could be twice the interval between saves. It is gone. This program sleeps in place of work, so it cannot show what that costs a real replay. We expect
0.4 s, for 60 MB. What is left is near the links' limit: a new member fetches two images and three files.

## Left as they are

- **The root hears of every pod.** Lines, job saves and the status are decided from all summaries. Folding
  them on the way up would remove the last linear cost, which matters from about 33,000 machines.
- **Spares repeat their offer,** every second in a small fleet. It looked like waste. But a transaction that fails makes the
  client catch up on what its watch has missed.

## In the simulator

    build/release/bin/polder-sim --scale 4096

This runs the real protocol on [virtual time](../docs/simulator.md), in pods of 64 machines, with one scripted
worker a machine and one spare a pod. A worker trades 256 bytes with two neighbours every 50 ms. After
every tenth step the job has an open round, in which each worker sends to one other pod. The job starts,
runs steadily, takes a job save, loses a machine in every pod at once, and resumes after a power cut. The
agent, TLS and etcd are not part of it.

Figures are for seed 1, sent and received together. Where there are three, they are the mean, the 99th
percentile, which is a leader, and the worst machine. Up to 256 machines, each
[knows the whole fleet](../docs/architecture.md#what-a-machine-knows).

| machines | 256 | 1,024 | 4,096 | 16,384 |
|---|---|---|---|---|
| messages a second, steady | 115 / 912 / 1,100 | 113 / 910 / 1,190 | 111 / 897 / 1,170 | 111 / 919 / 1,180 |
| the same, during the job save | 192 / 2,560 / 2,890 | 183 / 2,420 / 3,010 | 178 / 2,320 / 3,130 | 171 / 2,200 / 2,990 |
| KB a second, steady | 43 / 461 / 514 | 45 / 502 / 782 | 45 / 516 / 949 | 46 / 527 / 1,760 |
| the same, with the crashes | 76 / 1,740 / 1,800 | 87 / 2,070 / 2,950 | 81 / 1,970 / 3,820 | 82 / 1,980 / 7,160 |
| links, steady | 8 / 66 / 70 | 8 / 68 / 74 | 8 / 67 / 93 | 8 / 68 / 95 |
| links, with the crashes | 12 / 73 / 73 | 13 / 79 / 90 | 13 / 85 / 117 | 13 / 85 / 119 |
| the protocol's memory, KB | 110 / 234 / 252 | 140 / 265 / 448 | 175 / 317 / 999 | 283 / 410 / 4,090 |
| store requests for each machine: start-up, crashes, resume | 1.1, 0.1, 1.1 | 5.2, 0.6, 5.2 | 6.7, 1.0, 6.7 | 7.8, 1.9, 7.8 |
| KB from the store for each machine, in those phases | 9, 8, 36 | 14, 8, 59 | 19, 9, 76 | 22, 12, 90 |
| the largest write to the store, a resume's plan, KB | 34 | 154 | 652 | 2,760 |
| seconds from the crashes until all pods are protected and past a job superstep | 1.3 | 1.3 | 1.8 | 1.9 |
| the simulator's own CPU time and memory | 3 s, 0.1 GB | 12 s, 0.3 GB | 76 s, 1.6 GB | 433 s, 8.7 GB |

For memory, the middle figure is the last pod's leader, and the last is the root. While nothing fails, the store hears only from the
spares: about once a second each. Only the worst machines, memory and the plan
[grow faster than a logarithm](#what-grows-faster-than-a-logarithm).

With `--all-to-all`, every worker sends an empty parcel to every other in the job's round, through [relays](../docs/architecture.md#routes). For the mean and the worst machine:

| machines | 256 | 1,024 | 4,096 |
|---|---|---|---|
| links, steady | 75 / 90 | 93 / 109 | 126 / 144 |
| links, with the crashes | 77 / 92 | 96 / 118 | 130 / 186 |
| messages a second, steady | 742 / 2,110 | 1,050 / 2,650 | 1,420 / 2,950 |
| the protocol's memory, KB | 226 / 401 | 681 / 4,120 | 2,490 / 16,400 |
| store requests for each machine, with the crashes | 0.1 | 10 | 56 |
| the simulator's own CPU time and memory | 9 s, 0.1 GB | 180 s, 1.7 GB | 2,500 s, 26 GB |

## What grows faster than a logarithm

The rows are in the order in which they would matter, for N machines in pods of 64.

| what | growth | matters at |
|---|---|---|
| an open round of the job that is all-to-all | A machine has about 2√N links for it, but still a letter for every other, and every pod's view. Those at the top of the barrier list N²/16 senders. One that gets over 64 KiB from everybody, or is the only receiver, has N links | At 4,096 machines, 22 MB a round at the top of the barrier, and 230,000 requests to the store after a crash in every pod. Declared halos and transfers are not affected |
| records of inputs, if each machine reads its own part of a file | Every machine hears of every record, through the store | Not measured. About 1,000 machines, where the keepers would send two million messages |
| joining the store | Agents spread their first connections over 30 ms for each machine beyond 256, up to 31 s | The keepers. With one core each, they have failed to start 1,000 machines |
| a stencil's census | Every machine gets a report of 120 bytes from every other, and plans all cuts | 0.5 MB for each census at 4,096 machines, beside 1 MB or more of cells in each superstep |
| the root's traffic, since it hears of every pod, and that of the 16 machines at the top of the job's barrier, which each pass on a sixteenth of its list of senders | 66 bytes a second for each machine of the fleet, and 310 during a crash in every pod | A tenth of 1 Gbit/s at 33,000 machines with those crashes, and at 180,000 without |
| a resume's plan, which is one write that lists the holders of every seat's files | 168 bytes a machine with the simulator's short names, and up to 400 with long ones | 26,000 to 62,000 machines, where it passes the store's limit of 10 MiB |
| the root's memory, since it keeps every view | 240 bytes for each machine of the fleet | 100 MB at 420,000 machines |

A save's list of pages grows with its seat's state, and not with the fleet. A leader's traffic grows with
its pod: in pods of 64 it is 2.3 MB/s for the half second of a job save. Each agent's status file has a blank
entry for every pod that it does not show.

## The cost of a save in the projection

At best a save costs 0.13 s: `heavy`'s stall, and a tenth of the 0.45 s that 512 MiB take on one TLS
stream. In `heavy` itself, where eight workers share one host's memory, a save has cost as much as 0.55 s,
which is taken for the dear saves.
