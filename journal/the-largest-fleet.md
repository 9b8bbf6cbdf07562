# The forecast on the largest fleet

**The questions.** Do 4,096 agents finish `coast`, now that [the store's news are paced](the-ledger-at-scale.md)? And does what [112 machines](waiting-on-real-machines.md) have gained hold on 448, against the release and under faults?
One host cannot hold so many agents, and fewer than about 450 hosts would put more on a core than the run that failed.

## 448 machines

457 virtual machines of one core with AVX-512, and tunnels on that core. Each row is one run of `coast` at 64x64, with 34,000 cells, `land=7`, 1,500 s and no rasters, at `40e95465`, in this order: calm, faults, 4,096 agents, the release.
The faults were `kestrel,gap=60,seed=4411`. Percentages are the median machine's.

| | wall, s | first step, s | useful | waiting | outside | sent, MB | a cell, ns | a crash loses, s |
|---|---|---|---|---|---|---|---|---|
| `40150740`, 194 pauses and 2 crashes | 161.7 | 13.9 | 18% | 38% | 26% | 1,022 | 13.8 | 5.0, 8.7 |
| now, 118 pauses and 2 crashes | 100.4 | 6.9 | 22% | 48% | 13% | 532 | 8.6 | 4.5, 5.6 |
| now, calm, with timelines | 105.7 | 7.1 | 21% | 51% | 12% | 429 | 8.8 | |

**That is 0.62 of the release's time, where the aim is 0.25.** The last two had the same digest and files, and no live machine was evicted or swapped in them.
The release's digest was not checked: we gave the harness a dummy to spare a calm run, so its report says "wrong".

The calm run's critical path of 100 s has 41 s of stepping, 20 of packing and 15 of loading ground, much as before the [new cuts](stencil-timed-costs.md). The median machine packs for only 3 s.
The path stays on one machine for 5 to 15 s at a time, which steps, packs and loads at once, and gets only 57% of its core. So a few boxes whose cuts keep moving set the pace. Next, count a move's cost in a machine's load, and move no cut that does not repay it.

## 4,096 agents

**They still do not finish, but the job no longer halts.** With 64 spares and no faults, all workers ran after 21 s and the first pod stepped after 75. Two job saves were made. At its limit of 330 s the job was at superstep 15. The run on 448 machines had over 50.

There were 145 faults, all of live machines, against 18 in the 183 s of [the run before](ring-on-real-machines.md#4096-agents). In 139 a machine was silent, and in 6 one gave way for a link. Four more machines were swapped for slow round trips, and links were dialled again 284 times.
The faults come in bursts, and by host: one host had 14, and four others 8 each. Nine agents, nine workers and the tunnels share each core. We have not told stalls of a whole host from the product's own load, nor found whether the second guardian or the redials add to them.
