# Whom to wait for, and the barrier's shape

Both comparisons ran on one quiet host with 32 shared vCPUs, over loopback, three times each.

## All pods, neighbours, or slack

A model of the fleet predicted that pauses cost 10.1% if every pod waits for all, 5.6% if it waits for
its neighbours, and 1 to 2% with 225 ms of slack. All three are ways to write a program on the same
runtime, so none had to be removed: a reduction makes a round wait for all, and `arrive` gives slack.

    bench/polder-bench local unprotected,crowd,paced,pauses,shape=64x1,machines=64,spares=0,exchange=360,steps=9000,slack=55

The six variants ran side by side with one seed, so that they shared the host's noise. `paced-all` waits
for all. A step is a 4 ms sleep, and pauses of 200 ms come 1.14 times a second.

| waiting for | slack | wall time, s | over the calm run |
|---|---|---|---|
| (no pauses) | 55 steps | 50.76, 44.31, 43.39 | |
| all pods | none | 53.39, 47.82, 47.08 | 5.2%, 7.9%, 8.5% |
| neighbours | none | 51.34, 45.52, 44.72 | 1.1%, 2.7%, 3.1% |
| all pods | 55 steps | 51.27, 44.94, 44.32 | 1.0%, 1.4%, 2.1% |
| neighbours | 55 steps | 51.00, 45.18, 43.45 | 0.5%, 2.0%, 0.1% |
| neighbours | 110 steps | 50.20, 44.66, 43.65 | -1.1%, 0.8%, 0.6% |

The order is the model's. The losses are smaller, partly because the first 5 s have no pauses. Differences
under about 1% are noise. A first attempt on a busy host, with the calm runs before the others, gave
goodputs over 100%, and was thrown away.

The flood model uses neighbours and slack. With only four pods, slack bought nothing: on `box` under
pauses a step took 5.14 to 5.18 ms without it and 5.15 to 5.25 ms with it, and it costs 2 to 3% when calm.
Each of those pods loses 5.7% to its own pauses, which no slack can hide. It stays the default for the
sake of 64 pods, where a pod's own pauses cost 0.4% and the rest is waiting. That gain has been seen only
with `paced`, never with the flood model itself.

## The barrier's shape

An open round's tallies go all-to-all among the first few seats, the top, and the others hang below them
with some fan-out (`BarrierShape`). Every shape here is a choice of those two. The
table gives the median time of an empty pod boundary, from `bench-barrier`, in microseconds.

| shape | top, fan-out | 4 machines | 16 machines | 64 machines |
|---|---|---|---|---|
| star | 1, 64 | 332 to 424 | 716 to 836 | 2,083 to 2,585 |
| narrow top | 4, 16 | 312 to 375 | 728 to 874 | 1,137 to 2,330 |
| **wide top** | 16, 16 | 316 to 403 | 969 to 1,079 | 1,548 to 2,766 |
| one hop | 64, 16 | 303 to 369 | 892 to 1,299 | 6,656 to 12,673 |

One hop for 64 machines is out: 4,032 messages cost more than any hop. On loopback the narrow top wins by
about 0.3 ms, because a hop is nearly free there and all machines share the cores. That says little
about real machines, where a hop costs 0.5 to 1 ms.

So we ran the real protocol on the simulator's network with their costs (`polder-sim --barriers 60`). A
hop takes 0.3 to 1.2 ms, drawn evenly, and a machine's one core spends 60 µs on each message that it sends
or receives, heartbeats included. These are the median and the 99th percentile of 500 empty rounds in a
row, in microseconds.

| shape | top, fan-out | 4 machines | 16 machines | 64 machines | 64, at 30 µs a message |
|---|---|---|---|---|---|
| star | 1, 64 | 2,346 / 2,880 | 3,162 / 3,721 | 7,649 / 13,198 | 4,164 / 5,942 |
| tree | 1, 8 | 2,346 / 2,880 | 4,496 / 5,479 | 5,334 / 7,248 | 4,834 / 5,345 |
| binary tree | 1, 2 | 3,734 / 4,863 | 7,473 / 9,156 | 11,455 / 13,802 | 10,628 / 12,515 |
| narrow top | 4, 16 | 1,370 / 2,088 | 3,164 / 3,642 | 4,540 / 7,379 | 3,931 / 5,421 |
| square | 8, 7 | 1,370 / 2,088 | 3,334 / 4,757 | 4,325 / 7,707 | 3,887 / 5,397 |
| **wide top** | 16, 16 | 1,370 / 2,088 | 2,125 / 3,220 | 4,500 / 7,404 | 3,857 / 5,212 |
| wide top, evenly loaded | 16, 3 | 1,370 / 2,088 | 2,125 / 3,220 | 4,550 / 8,394 | 3,986 / 5,023 |
| wider top | 32, 1 | 1,370 / 2,088 | 2,125 / 3,220 | 5,764 / 10,206 | 4,239 / 5,966 |
| one hop | 64, 1 | 1,370 / 2,088 | 2,125 / 3,220 | 7,576 / 14,485 | 3,891 / 6,774 |

The wide top stays. It is the best for 4 and 16 machines, where it is one hop, and within 4% of the best
for 64. With 64 machines it hangs all 48 lower seats under three of the 16, and we expected spreading them
evenly to help. It did not. One hop draws level for 64 machines at 30 µs a message, with 12 times
the messages, and wins by 2 ms if they are free.

These are a model's figures: the shapes have not been compared on real machines.

## Reads of a machine that has just died

The checker once saw another pod stand still for 0.52 s during a recovery, and we blamed the host's load.
Later histories showed gaps at multiples of 58 ms, which is a read's patience. A machine counted as silent
only after its second unanswered question, so each reader's machine waited for it at least twice. Worse, tries
alternated by their number, and the order flipped when the machine became silent: a read under way then
asked the dead machine again, for 100 ms more. Now one unanswered question is enough, and each read remembers whom it
asked last. A wrong guess costs nothing, since the partner has the same bytes.
