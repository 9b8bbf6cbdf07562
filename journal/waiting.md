# Whom to wait for, and the barrier's shape

The comparisons of whom to wait for and of shapes ran on one quiet host with 32 shared vCPUs, over loopback, three times each.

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

## Sleeping or spinning

Looking for the best slack and exchange interval at `box,wet,pauses,steps=6000`, we saw something else. These
are milliseconds a step for six seeds, at `ce5e284` and `af1242b`. Every digest was `2fee7d19510636e9`.

| | step, ms |
|---|---|
| Polder | 5.03, 4.72, 4.57, 4.51, 4.78, 4.83 |
| `slack=75` | 4.84, 4.78, 4.55, 4.36, 4.62, 4.47 |
| `slack=225` | 4.95, 5.00, 4.69, 4.66, 4.75, 4.70 |
| `exchange=150` | 3.75, 3.86, 3.76, 3.72, 3.94, 3.72 |
| `exchange=150,slack=149` | 4.11, 4.79, 4.09, 4.04, 4.26, 4.17 |
| `exchange=50,slack=49` | 3.86, 3.89, 3.93, 3.79, 4.06, 3.79 |
| nested MPI | 4.44, 4.47, 4.42, 3.04, 4.82, 3.77 |
| nested MPI, `exchange=50` | 3.49, 3.58, 3.46, 3.25, 3.93, 2.28 |
| flat MPI | 5.14, 4.01, 5.54, 3.06, 5.19, 3.23 |

MPI was sometimes in a much faster mode, and Polder never was. On another host of the same kind, both took 2.05 ms
when calm. MPI's ranks spin, and Polder's workers slept on a futex in every step. We guessed that the hypervisor
spreads virtual cores that stay runnable, and packs together those that wake each other. So five variants
took turns in six rounds of `box,wet,none,steps=3000`, with Polder unprotected, at `604e4d2`:

| | step in each round, ms | user CPU time, s |
|---|---|---|
| sleeping | 4.38, 4.33, 4.30, 4.35, 4.24, 4.33 | 276 to 291 |
| sleeping, each worker pinned to a core | 4.28, 4.28, 4.32, 4.23, 4.29, 4.05 | 241 to 286 |
| sleeping, beside a `SCHED_IDLE` busy loop on every core | 4.14, 4.33, 4.23, 4.36, 3.84, 4.01 | |
| **spinning with `sched_yield` for up to 20 ms** | 4.27, 4.22, 4.11, 3.95, 3.97, 3.16 | 203 to 256 |
| nested MPI | 4.36, 4.22, 3.91, 3.67, 3.69, 3.74 | 188 to 220 |

Spinning won every round, by 2 to 27%, and followed MPI as the host changed. User time fell, so the same
arithmetic ran faster, and the gain is not just a quicker wake-up. That fits the guess, but a guest cannot see
where its cores run, so the cause is not proved.

Spinning in every wait is bad for empty boundaries at `box`, where 24 workers and 12 polling agents share 32 cores.
These are medians in microseconds, from a host with other work, in turn with sleeping:

| a worker spins | the pod's boundary | sleeping | the job's | sleeping |
|---|---|---|---|---|
| in every wait | 108, 50, but the means were 436, 321 | 137, 127, with means of 217, 212 | 2,023, 2,045 | 1,387, 1,336 |
| for as long as the wall time between its waits | 265, 199 | 105, 133 | 2,612, 2,318 | 1,598, 1,578 |
| **for as long as the CPU time between them, if that is 0.5 ms or more** | 139, 135, 140 | 126, 117, 129 | 1,203, 1,268, 1,249 | 1,270, 1,386, 1,210 |

The last rule is `SpinBudget`, from `93c03f2`. It costs an empty pod boundary about a tenth, and at most doubles a
worker's CPU time. A host with more workers than cores never spins.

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

`polder-sim --barriers 60` times nine shapes of a pod's barrier, with a round trip of 1.5 ms and 60 µs of CPU for each message at each end.
