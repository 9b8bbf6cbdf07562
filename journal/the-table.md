# A pod's step without the agent

## The problem

Every parcel and every delivery went through the agent, even between two workers of one machine. With
4,096 workers that cost 180 us of CPU for each worker and step, in a flat profile: a send, a read, a
yield, four passes through the codec and dozens of allocations, each on cold caches. And no worker went on
before its whole seat could, so a machine stood still while it waited for the network.

All figures are from one 32-vCPU AMD EPYC virtual machine (Linux 7.3) that other work kept busy. Runs that
are compared were made within one minute. Between such groups, the same run varied by up to 40%.

## The design

A seat's workers post trays on a table in shared memory, as [the architecture](../docs/architecture.md#the-table)
describes. Two other designs were reasoned through and not built:

- **Shared rings in place of the sockets.** This saves system calls, but the agent would still decode and
  encode every parcel, and the seat would still move as one.
- **Only workers at a seat's edge speak to the agent.** The agent would then not know where the others are,
  so the claim check, the holding back for saves, and the place of a worker's death would each need a second
  mechanism.

With the table the protocol is as it was. A porter turns trays into the same messages, one round at a
time. It needed one addition: a worker may be eight rounds ahead of what the protocol has heard, so the porter
also reports that position. Otherwise a save would be ordered at a superstep that the worker had passed.
The price is two more copies of what crosses machines, so large parts keep to
the socket. [Open rounds followed later](round-path.md#small-rounds).

| | before | with the table |
|---|---|---|
| `paced` at 64x64: a step | 28.7 ms | 12.6 ms |
| CPU for each worker and step, in the worker and in the agent | 117 and 63 us | 59 and 26 us |
| context switches in a step, of a worker and of an agent | 2.8 and 22 | 1.7 and 5.9 |
| `wet` at 1x12 on three pairs of cores, round trip 1.5 ms: a step at 2,700 cells (nested MPI: 3.11 ms) | 4.56 ms | 2.98 to 3.29 ms |
| the same at 1,700 cells (nested MPI: 1.09 ms) | 1.87 ms | 1.53 to 1.72 ms |
| an empty pod boundary at `box`, p50 | 300 to 354 us | 261 to 266 us |
| an empty job boundary at `box`, p50 | 1.43 to 1.80 ms | 0.96 to 1.03 ms |
| the same with a round trip of 1.5 ms (MPI: 4.10 ms) | 7.17 ms | 5.38 ms |

The job boundary gains mostly because it no longer takes a round back in when nothing changed outside the
pod. CPU time and switches come from `/proc/PID/schedstat`, over a few seconds of steady stepping. A link of
the flood model carries one packet each way in a step, and 0.1 to 0.2 bare acknowledgements.

## Who gets the core

Here each agent and its four workers were pinned to two cores, with `wet` at 1,900 cells and a round trip
of 1.5 ms.

**The agent asks for a time slice of 100 us.** Being less nice than its workers did not let it preempt
them: it waited for a core 6 to 11% of the time. With the short slice that is 1.2 to 3%. It also
brought out an old weakness. Starting 512 workers on four busy cores, 5 of 12 runs took a live agent for
dead, against none of 5 before. The agent launched its 21 workers in one go, and each launch waits for
the child to get a core. It now launches one in each turn of its loop, and 12 of 12 runs started.

**A worker yields after `arrive`**, so that all edges leave before any interior is computed. Three runs of
each, in turn:

| yield | step, ms |
|---|---|
| never | 1.69, 1.61, 1.67 |
| only a worker that a delivery woke | 1.67, 1.72, 1.93 |
| always | 1.57, 1.55, 1.55 |

Where computing took twice as long as the round trip, yielding lost: 3.29 against 2.98 ms, in one run.
With 21 workers in a seat it only adds a switch. So a worker yields in seats of up to eight, unless it is
the last to post.

**The agent stays awake while all of its workers wait.** With a round trip of 1.5 ms, an empty round took far
more than its one hop of 0.75 ms. Timestamps in the agent put about 60 us between a frame and the delivery, 100
between that and the ring, 110 between the ring and the last send, and 900 to 1,000 on the way. With every
process spinning, the first three came to 50 us together and the way to about 850. So the code is not the
cost: waking idle virtual cores is. These are medians for one pod of six on three machines, in turn:

| who polls | an empty boundary, us |
|---|---|
| nobody | 1,124, 1,168, 1,182 |
| the agent, while all of its workers wait | 1,038, 1,093, 1,088 |
| **the same, and for 200 us after the delivery** | 1,014, 1,031, 1,024 |
| the workers too, for up to 2 ms | 942, 1,014 |
| `MPI_Barrier`, which makes two hops | 1,743, 1,780 |

Spinning workers lost badly at `box`, where 36 processes share 32 cores: 2,024 us against 1,290. Half of MPI's
time would be 880 us, about what the emulated hop alone takes. So with three machines
in a pod, twice MPI's speed is the limit, and cannot be reached.

## What did not help

- **Spinning for 300 us before sleeping.** An empty pod boundary took 216 and 266 us against 233 and 276, but a
  job boundary 1.2 ms against 0.9. Spinning does pay [after a step of real work](waiting.md#sleeping-or-spinning).
- **`SCHED_BATCH` for crowded workers.** It saved about 4% of their switches, which is within the noise.
- **One section for the code of a step**, to touch fewer pages. No gain showed above the noise.

## 4,096 workers on 32 cores

A step of 8 ms leaves 62 us of CPU for each worker's step, its agent's share included. A program of 4,096
processes that does nothing but sleep for 4 ms takes 20 us for each sleep on this host. A process that wakes
finds its caches and its TLB cold, and pays up to a microsecond for each page that it touches. So the cost
follows the switches and the pages, and not the instructions. In two steps of three a neighbour has yet to
post, which costs a second switch.

Other work shared the host, and moved every figure by up to a third. So variants ran in turn, or side by side
as four jobs of 16 pods. These are microseconds for each worker and step.

| change | in | before | after |
|---|---|---|---|
| a seat's closed round is collected at once and in one part; turns and reports come a quarter as often | the agent | 22 to 26 | 16 to 17 |
| `bench-paced` is linked at a fixed address (not in one minute) | the worker | 61 | 47 |
| its sleeps have 0.5 ms of slack: 0.18 timer interrupts each, not 0.62 | the worker | 56 | 45 to 48 |
| all three, in turn within one minute | both | 104 | 68 and 72 |

Only the first is a change to the runtime. The agent used to take whatever trays it found each time that it
woke, so it ran through that cold code several times in a step, and passed 21 messages through the protocol.

We had credited link-time optimisation with the gain of a static build. Alone, it gained nothing: 63 against
61. The gain comes from the addresses, as turning their randomisation off gave 51 with the same file. We take
it that processes with one layout share the cores' branch predictions. The agent does not turn randomisation
off for its workers, since that would weaken any program for the sake of a rehearsal. A static build saved
another 3 us, but would need its own build of the library, since Debian has no static `fmt`.

None of these showed a gain:

- Prefetching a neighbour's tray, with the futex call made inline: 48 to 51, against 47 to 49.
- Yielding before a wait, with a slice of 150 us, so that an early worker would stay later: 47 to 49, against 50.
- Pinning each machine to one core. Workers still made 1.6 switches in a step.
- `SCHED_IDLE` for workers, and a slice of 1 ms for the agent.

At a quarter of that fleet, 16x64 on 48 machines, a calm step took 4.82 ms. With 29 pauses and one
crash in 4,000 steps it took 5.18 ms, which is 93% by step, and the crashed pod lost 1.43 s of the 22. That
is one run of each:

    bench/polder-bench local unprotected,crowd,paced,none,shape=16x64,machines=48,steps=4000 \
        polder,crowd,paced,kestrel,shape=16x64,machines=48,steps=4000,gap=15

## As it stands

For the pod's rounds, a seat's workers meet at a **table** in shared memory (`src/model/table.hpp`), and read each other's parcels with no system
call. The last to arrive wakes the agent, which checks the claims and sends one frame to each peer. A pod that fits one table combines its own tallies. Outer rounds and large parts go over a socket.

A worker that needs nothing from the agent may lead it by eight rounds, but catches up for a save or an outer round. So the protocol hears
every round of every worker in order, and holds a pod back by not delivering.
