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
The price is two more copies of what crosses machines, so a pod that declares over 1 MiB a worker keeps to
the socket. That limit is a judgement, and was not measured.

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

## What did not help

- **Spinning for 300 us before sleeping.** An empty pod boundary took 216 and 266 us against 233 and 276, but a
  job boundary 1.2 ms against 0.9. An agent that polls as well brought the pod boundary to 161 us in one
  run. It needs a core of its own, and gains nothing that would show beside a real network.
- **`SCHED_BATCH` for crowded workers.** It saved about 4% of their switches, which is within the noise.
- **One section for the code of a step**, to touch fewer pages. No gain showed above the noise.

## Why `crowd` still misses 8 ms

That would leave 62 us for a worker's step on 32 cores. A program of 4,096 processes that does nothing but
sleep for 4 ms takes 20 us of CPU for each sleep on this host, and 6.2 ms a step with its start-up. A
worker that wakes finds its caches cold, so the cost follows the switches and the pages touched, and not the
instructions. In two steps of three a neighbour is still in a run queue, which costs a second switch.
Linking the program statically, with link-time optimisation, took a worker from 55 to 68 us down to 41 us in
one run of 512. Even that does not fit beside the agent's share.

A quarter of that fleet does fit. At 16x64 on 48 machines, a calm step took 4.82 ms. With 29 pauses and one
crash in 4,000 steps it took 5.18 ms, which is 93% by step, and the crashed pod lost 1.43 s of the 22. That
is one run of each:

    bench/polder-bench local unprotected,crowd,paced,none,shape=16x64,machines=48,steps=4000 \
        polder,crowd,paced,kestrel,shape=16x64,machines=48,steps=4000,gap=15
