# Earlier figures of reads, writes and large saves

All figures are from virtual machines with 32 AMD EPYC cores, idle unless a section says otherwise, where each of Polder's machines is a
process group and links are loopback TCP. Polder's links use TLS, and MPI's do not. A figure is the median of
three runs, with their range in brackets. [bench/README.md](../bench/README.md) describes the workloads.

Polder's small operations and large regions are from commit `f1a5563`. The last two sections name their own. The rest is from `4b44d3a`,
where a large frame had at most 8 links and not 16.

| target | result |
|---|---|
| `hot`, twice as fast as MPI's one-sided calls | met: 3.1 times |
| ten times the traffic, at most ten times the time and memory | met |
| large regions at 80% of one TLS stream | met at 16 MiB and above on 32 cores, but narrowly for protected writes across pods: 87% and 82%. Those miss it at 4 MiB. On two cores, everything between machines misses it |
| `heavy`: a save stalls workers for at most 100 ms | met in all but two saves. Those took 215 and 244 ms, as they would if a 200 ms pause fell into them |
| `heavy`: memory at most 5 times the state | met: 3.4 to 4.4 times. Missed with values that cannot be squeezed: 5.1 times, and at moments 6.1 |
| `heavy`: a crash costs at most 10 s | met in all 7 crashes, at worst 8.2 s. We estimate up to 13 s for one during a job save |

## Small kernels

```sh
bench/kernels/compare
```

With three workers on four cores of a loaded 32-core AMD EPYC host, at `832cd2b`, these are the medians of three runs in
ms a step. Polder is one protected pod, and MPI's time is after the slash. Jobs of several pods also log what changes, and are not timed here.

| kernel, size | one machine | three machines |
|---|---|---|
| stencil, 6,000 square | 21 / 23 | 20 / 15 |
| stencil, 600 square | 0.23 / 0.083 | 0.45 / 0.10 |
| transpose, 4,200 square | 56 / 38 | 115 / 51 |
| updates, 1,000 a worker | 0.17 / 0.033 | 0.35 / 0.069 |
| updates, 200,000 a worker | 8.5 / 5.0 | 19 / 6.0 |
| the same, skewed | 12 / 7.6 | 20 / 7.7 |
| sparse product, 3 million rows | 92 / 78 | 126 / 87 |

## Scattered reads and adds

```sh
bench/polder-bench local {unprotected,polder,one-sided,all-to-all},box,hot,none,steps=1000
```

| ms a superstep | mean | p50 | p99 |
|---|---|---|---|
| Polder, `--protect off` | 3.2 (3.1 to 3.3) | 2.5 | 15 |
| Polder, protected | 3.5 (3.4 to 3.6) | 2.6 | 19 |
| Open MPI, one-sided (500 steps) | 9.9 (8.8 to 11.1) | 8.9 | 35 |
| MPICH, one-sided (200 steps, `mpi=mpich`) | 32 (30 to 32) | 24 | 200 |
| Open MPI, all-to-all batched by hand | 1.4 (1.4 to 1.4) | 1.4 | 1.8 |

With more traffic, where memory is the sum of the machines' peaks:

```sh
bench/machine-memory polder run --shape 4x6 --local 12 --protect off --dir DIR -- \
    bench-hot --steps 60 --accesses N
```

| N | ms a superstep, mean | p50 | memory, MiB |
|---|---|---|---|
| 500 | 5.3 (5.3 to 5.8) | 3.0 | 324 (297 to 333) |
| 5,000 | 11.5 (11.1 to 12.5) | 6.9 | 601 (596 to 601) |
| 50,000 | 60.8 (59.1 to 61.6) | 38.8 | 2,582 (2,580 to 2,587) |

## Small operations

```sh
bench/polder-bench local {unprotected,polder,one-sided},box,operations,none,steps=200
```

The p50 in µs, with the boundary that completes the operation. The first three columns are with `--protect off`,
and Open MPI's time is after the slash. Within a pod, protection costs nothing that we could measure.

| | within a machine | within a pod | across pods | across pods, protected |
|---|---|---|---|---|
| nothing | 482 (464 to 512) / 55 | 403 (399 to 412) / 52 | 1,463 (1,420 to 1,504) / 109 | 1,828 (1,818 to 1,862) |
| get, 8 B | 433 (428 to 457) / 62 | 498 (481 to 555) / 77 | 1,299 (1,256 to 1,346) / 120 | 1,714 (1,712 to 1,807) |
| put, 8 B | 699 (698 to 735) / 58 | 645 (642 to 678) / 81 | 2,470 (2,340 to 2,583) / 109 | 3,243 (3,108 to 3,293) |
| add, 8 B | 700 (681 to 732) / 58 | 681 (624 to 695) / 87 | 2,390 (2,318 to 2,917) / 112 | 3,112 (3,112 to 3,453) |
| max, 8 B | 706 (686 to 740) / 58 | 663 (630 to 707) / 78 | 2,418 (2,306 to 2,704) / 112 | 3,140 (3,063 to 3,331) |
| gather of 1,000 | 488 (488 to 597) / 132 | 682 (667 to 683) / 164 | 1,569 (1,455 to 1,654) / 151 | 1,990 (1,979 to 2,008) |
| scatter-add of 1,000 | 823 (798 to 969) / 113 | 788 (721 to 822) / 155 | 2,435 (2,422 to 2,761) / 154 | 4,334 (3,861 to 4,502) |
| sum, 8 B | 356 (352 to 393) / 38 | 336 (309 to 350) / 37 | 1,236 (1,230 to 1,370) / 86 | 1,842 (1,798 to 2,087) |

A lone small operation takes 4 to 23 times as long as in MPI, and most of that is the boundary of a
group with an open array. A write adds a second round, except in a pod without halos. So put many operations in one superstep.

## Large regions

The same benchmark moves 16 MiB, with new values in every cell and turn, none of them [squeezed](#squeezing). The p50 is in ms, again with the
boundary. One TLS stream (`polder-bench-os bulk`) moved 1.10 GB/s (1.04 to 1.19 in six runs), or 16 MiB in 15.3 ms, and shares
are of that speed. Beside the runs of `4b44d3a` it moved 1.30 GB/s (1.19 to 1.36). Against that, the last two protected
shares would be 74% and 69%.

| | `--protect off` | share | protected | share | Open MPI |
|---|---|---|---|---|---|
| get, within a machine | 3.6 (3.4 to 3.7) | | 3.5 (3.4 to 3.7) | | 3.0 (2.7 to 3.2) |
| put | 4.9 (4.8 to 5.0) | | 5.0 (5.0 to 5.1) | | 2.8 (2.4 to 3.4) |
| add | 4.9 (4.9 to 5.0) | | 4.9 (4.9 to 5.0) | | 4.3 (4.0 to 5.1) |
| get, within a pod | 7.3 (6.7 to 7.6) | 208% | 7.7 (7.2 to 7.9) | 198% | 6.3 (5.0 to 6.4) |
| put | 8.7 (8.2 to 8.8) | 176% | 8.6 (8.4 to 9.3) | 178% | 6.1 (5.0 to 6.6) |
| add | 8.7 (8.5 to 8.8) | 175% | 8.8 (8.6 to 8.9) | 173% | 7.2 (6.9 to 8.2) |
| get, across pods | 8.9 (8.3 to 8.9) | 171% | 9.9 (9.4 to 10.6) | 155% | 5.3 (4.2 to 7.4) |
| put | 10.6 (10.0 to 10.8) | 144% | 17.5 (17.3 to 19.9) | 87% | 5.6 (4.3 to 6.5) |
| add | 10.6 (10.2 to 10.7) | 144% | 18.6 (18.1 to 18.7) | 82% | 7.8 (7.1 to 7.8) |

Other sizes (`only=MiB,region=4`) and smaller machines, all protected. For the last two columns, six machines
run a job of shape 2x6 with `--join`, each held to two cores by `taskset`. Their shares are of 1.30 GB/s.

| | 4 MiB | share | 160 MiB | share | 16 MiB, two cores | share |
|---|---|---|---|---|---|---|
| get, within a pod | 2.6 (2.2 to 2.7) | 149% | 28 (26 to 29) | 546% | 17 (16 to 20) | 77% |
| put | 3.6 (3.2 to 4.3) | 105% | 60 (52 to 66) | 252% | 20 (19 to 23) | 64% |
| add | 3.8 (3.5 to 4.2) | 99% | 56 (52 to 57) | 271% | 19 (19 to 25) | 68% |
| get, across pods | 4.3 (4.2 to 4.8) | 89% | 37 (34 to 40) | 412% | 18 (16 to 18) | 71% |
| put | 10.1 (9.4 to 10.2) | 38% | 96 (89 to 96) | 159% | 45 (39 to 53) | 28% |
| add | 9.8 (9.1 to 10.4) | 39% | 93 (89 to 97) | 164% | 43 (41 to 49) | 30% |

- **On another host,** while its other work was paused, runs of `93af33f` with `only=MiB` took turns with the stream. That moved
  1.01 GB/s (0.98 to 1.11). Protected and across pods, a put took 13.9 ms (13.8 to 14.5) and an add 14.1 (13.9 to 15.4):
  119% and 117%.
- **These shares need spare cores.** A frame of over 2 MiB travels on one link for every two cores of the
  sender, up to 16. `polder-bench-os region` moves 16 MiB in 14.8 ms on one link, 10.6 on two, 5.7 on four, 3.5 on
  eight and 3.7 on 16. The copies before and after do not overlap with the link.
- **A protected write across pods** crosses two links in turn: to the owner, and as changed pages to the owner's
  partner. With one link, or a network that is no faster than one stream, it cannot reach 50%
  ([journal](two-crossings.md)). At 4 MiB, the boundary alone takes most of the time allowed.
- **It is also logged,** on all three machines, until the next save. The tables' few turns fill new memory. Over 203
  puts (`only=job/put-16,steps=10000`), saves included, the p50 is 16.0 ms (16.0 to 16.6) and the mean 16.6 ms (16.2 to 17.6).
- **Ten times the region** takes at most 7 times as long. An earlier run, with `--protect off`, took 8.7 times the memory.
- **A get** is quicker in the second table, because no scattered writes came before it. The owner then sends its
  published pages without a copy.

## Squeezing

The bulk lane squeezes saves and large parcels, such as the flood's rings. Of the saves of `wet` it leaves 25%, of
`basin` 23%, and of a mostly dry real town 23%. That takes 0.2 to 0.3 ns a byte for both ends together, and finding that noise
cannot be squeezed takes 0.01 ns. [The journal](copying-saves.md#squeezing-numbers) has the method and the alternatives.
The synthetic terrains are smooth, so expect less of rough ground that is all wet.

## 512 MiB a worker

```sh
bench/machine-memory bench/polder-bench local polder,heavy,churn,kestrel,seed=S,steps=1800,digest=da75261e5d487dd9
bench/machine-memory bench/polder-bench local polder,heavy,trickle,kestrel,seed=S,steps=30000,digest=ae7da40b4aeb0a35
bench/machine-memory bench/polder-bench local polder,heavy,noise,kestrel,seed=S,steps=2400,digest=d13fdfe58978e79b
```

These are single runs, on a host with other work: its load average was 35 to 150. `churn` is of `d1c4681`, and the rest of `bbf1f6c`,
whose saves came every 4.5 s and not 7. Every digest was right. Each run with a seed has one crash, and in those of `bbf1f6c` it comes
after a job save, whose files are then repaired. A stall is `stall_us` in a `save` event, the longest in the pod. Memory is the peak of the fullest machine, over
its worker's 512 MiB.

| | seed | stall, ms: median, worst | memory | until stepping, s | lost to the crash, s |
|---|---|---|---|---|---|
| `churn` | 1 | 49, 244 | 4.40 | 3.2 | 5.2 |
| | 26 | 39, 215 | 4.30 | 1.8 | 5.9 |
| | 58 | 42, 56 | 4.32 | 2.2 | 8.2 |
| `trickle` | no faults | 35, 48 | 3.36 | | |
| | 1 | 30, 36 | 3.39 | 1.5 | 2.7 |
| | 3 | 30, 38 | 3.37 | 1.5 | 2.1 |
| | 26 | 31, 41 | 3.43 | 1.6 | 4.2 |
| `noise` | no faults | 32, 40 | 5.11 | | |
| | 27 | 29, 53 | 5.12 | 1.7 | 5.1 |

- **Memory** is the state, two saves of it, and two squeezed saves of the machine that this one is partner to. If squeezing
  leaves a share *r*, that is 3 + 2*r* times the state. The processes need about 26 MiB besides, or up to 61 MiB with
  etcd. `churn` and `trickle` are very smooth, with *r* about 0.1, and `noise` has 1. `tests/sim/memory_test.cpp` checks
  the count of saves, and [the journal](five-copies.md) shows why it cannot be less. With
  `--save-every`, or a full log, saves may overlap, and each one more takes 1 + *r*.
- **A third save of the machine's own** can come for a moment, and takes the state once more. That is the likely reason for
  `churn`'s peaks, and has been seen just as a job save was finished. With `noise` it makes 6.1 times, as in one earlier run.
- **After a crash,** the lost files of the last job save pass through the memory of their new holders, one at a time. That can
  take *r* more, until the pod is `protected`, which took 4 to 5 s.
- **A stall** is a copy on four threads. Here eight workers share one host's memory bandwidth, and on another host the
  median was 70 ms. With one core a worker, the copy takes about 90 ms ([journal](copying-saves.md)).
- **A crash** costs the restart and the replay, of at most [one interval](../docs/architecture.md#saves-and-logs) and the second that a save
  takes to copy. But while a job save is written, memory has room for only one more, and it comes late: on one
  shared disk, 9.7 s after the last (one earlier run, on a loaded host).

## Measuring them again

These need an idle host with 32 cores.

```sh
bench/polder-bench local {unprotected,polder,one-sided,all-to-all},box,hot,none,steps=1000    # scattered reads and adds
bench/polder-bench local {unprotected,polder,one-sided},box,operations,none,steps=200         # each call, and 16 MiB regions
bench/machine-memory bench/polder-bench local polder,heavy,churn,kestrel,steps=1800           # 512 MiB a worker
```
