# Scattered traffic goes through a grid of relays

## The problem

`hot` took 486 ms a superstep on 192 two-core machines, and every machine had a link to every other. We had put the
time down to the job's boundaries ([scale.md](scale.md#14-all-to-all-boundaries)), since a superstep's p50 was 59 ms in a run of 20.
**That reading was wrong.** Before the first boundary nothing is published, so those 20 supersteps read nothing from other pods.

All figures here are from one host, on three cores that other work shared, at loads of 60 to 220 on 32 cores. So CPU times and
counts mean something, and wall times do not. [Scaling](../docs/scaling.md) has what was measured on real machines.

    polder run --shape 16x24 --local 48 --dead-after 20 --replace-slow off --summary -- bench-hot --steps 60

There, reads took 36% of a worker's time and the job's boundaries 26%. Agents used 68% of the CPU, spread thinly over
allocation, encoding and waking each other. By arithmetic, a machine of the 192 has these costs:

| what | before | now |
|---|---|---|
| queries in a superstep | about 2,600, one for each worker and seat, and as many answers | 191, in bundles |
| a query that is 50 ms late | is repeated, and the occupant is asked whether it lives | is repeated after three times the usual delay |
| spans that the owner of the hottest cell answers in a superstep | 150,000 | about one for each worker |
| allocations for an answer of a few bytes, from its owner's agent to its reader | 9 | none of its own |
| bytes to the hottest machine at a boundary: 7.5% of all adds, at 24 bytes each | 74 MB, of which squeezing left 86% | under a quarter is left |
| links | 191 | 26, and those that carry batches of over 64 KiB |

Only the last row needs relays. At 192 machines we expect them to save about half of the messages that merged queries leave, and they double
the bytes. So they may gain no time at that size. They are what keeps the links and messages of 4,096 machines bounded.

## Where to route

| option | verdict |
|---|---|
| Through the pod's leader, or a fixed member | One machine would carry its pod's bytes. With three machines a pod, links still grow with the fleet |
| Relays that know rounds: collect a row's batches, then send | The fewest messages. But a relay then has state that a replay must rebuild, and reads have no round to wait for |
| A hypercube, with log N links | Each byte would travel up to 12 times at 4,096 machines |
| A layer under the letters that forwards sealed frames on a square grid (chosen) | Letters may already be lost, repeated or reordered. So the rounds and reads needed no new rule for a relay that crashes |

Only the last was built.

**Bundling is by time.** A relay that forwarded each bundle at once would send N messages again. Each hop gets at most one bundle in a beat of
0.4 ms for each column, and a hop that has rested gets its first at once, so a lone read pays two more hops and no wait.

**Who routes.** A machine routes once it has dealt with more than 4√N seats in a minute. Closed rounds never count and are never routed: they
wait only for their sources, and a relay would be one more to wait for. Relays come from the smallest group that holds both ends, for the same reason.

**A silent relay.** A question through a relay is also a question to it, and one that owes an answer is passed over for the grid's other corner.
That was not enough. In seed 3101819, with `--favour "overload,machine cut,freeze,crash in every pod,long cut,drain"`, a read waited 960 ms for a relay
that was cut off one way, and so still spoke. A read's later tries now take the other corner whatever the first relay says. Going direct at once
would open N links whenever one machine is slow, so that waits for an eighth of the cut-off time. A late try of a read also goes direct if both
relays have been silent for 150 ms, because two crashes can take both (seeds 110039611 and 110047226).

## What each change gained

CPU seconds of the whole cluster, one run each. Every run gave the digest and the sum of reads that the code before had given.

| | user | system | packets |
|---|---|---|---|
| `16x24` on 48, 60 supersteps, before | 185 | 117 | 1,893,000 |
| with relays, merged queries and patience (two runs) | 107, 130 | 56, 89 | 770,000, 932,000 |
| `2x64` on 6, 100 supersteps, where nothing is routed, before | 35 | 23 | 82,000 |
| with short answers in one string, repeated cells read once and squeezed writes | 25 | 20 | 76,000 |

We did not separate the three changes within either row. All ran under a profiler, and those of 130 and 35 s also with a count of each letter.
Without either, `b48aecc` took 30 and 22 s for the smaller job.

For the writes we weighed a shorter record, which saves hold and which would leave 8 to 12 bytes, against a code on the bulk lane. The existing
code fails on records because one wide word in eight sets a block's width. Keeping only the bytes that differ from those one record before
leaves under 6 bytes of `hot`'s 24, and changes no format on disk.

The figures for bytes are of records of 24 bytes. Those have since been halved at the sender, and the code applies to them too.

With three crashes and six pauses of 0.3 s, `16x3` on 48 machines gave the calm run's digest and reads after 300 supersteps.

## A save at every boundary

On 48 real machines, 60 supersteps at `16x64` then took 205 ms each against 330 at `b48aecc`, in one run each. Two fifths of that was still spent waiting for the job.
A count of letters by kind and time showed why: every boundary copied each machine's whole state. A save turns a tile's patches into whole
pages. The next publication shared those, and they counted as log. So the log had outgrown the state, which called for a line, which made new pages.

A publication no longer counts the pages of its seat's last line, since another line would not free them. In 200 supersteps at `2x64`, saves fell
from 11 to 5, and CPU time from 73 to 64 s. A pod's own saves still count, as any number of them can lie between two lines. While another pod keeps a line from counting,
the log can hold one state more than it reports.

## In the simulator

`polder-sim --scale N --all-to-all`, for the mean machine in the steady phase. Before, a parcel had 256 bytes, and now it has none.

| machines | 256 | 512 | 1,024 | 4,096 |
|---|---|---|---|---|
| links, before | 251 | 503 | 1,007 | |
| links, 63 of them in its pod | 75 | 86 | 93 | 126 |
| messages a second, before | 1,080 | 2,040 | 4,010 | |
| messages a second | 742 | 903 | 1,049 | 1,419 |

## Left as it is

- **Bytes and letters** still grow with the fleet, as the program's own data does. So does a machine's list of views.
- **The barrier's list of senders** has N² entries in an all-to-all round, and each of the 16 machines at its top handles a sixteenth.
- **Views.** After a crash in every pod, each machine looks up each pod as it hears of the change: 56 requests a machine at 4,096.
- **Many senders with one receiver** are not routed, since none of them scatters. That receiver has N links. So has one that gets over 64 KiB from everybody.

## The thresholds

Declared traffic, traffic within a pod and anything over 64 KiB goes directly. A machine that scatters the rest over more than 4√N of the N seats,
and more than 32, sends it along the rows and columns of a grid of **relays**, which keep nothing (`src/protocol/messages/router.hpp`).
