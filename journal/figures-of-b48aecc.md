# The figures of `b48aecc` and before

This was the manual's page on performance while the forecast had strips and rings, followed by the measured part of its page on scaling.
"Polder", the MPI peers and the commands are those of that time.

**On 48 real machines under faults, MPI at its best setting is 1.2 to 1.75 times as fast as Polder,** which uses about a fifth of
the machines' arithmetic. That setting is a pod for each machine and an exchange every 16 to 32 steps.

| `wet`, ms a step, one run each, at `b48aecc` | `district`, calm | with pauses and a crash | `quarter`, calm | under `kestrel` |
|---|---|---|---|---|
| the kernel alone on every core | 1.13 to 1.30 | | 4.5 to 4.8 | |
| Polder | 5.5, 5.7, 5.8 | 5.5 | 18.5, 18.7 | 23.1 |
| nested MPI, `shape=48x2`, `exchange=16` to 32 | 3.3 to 3.5 | 4.6 | 9.4, 10.0, 10.5 | 13.1 |

In the rest of this page, nested MPI has Polder's shape and exchanges every 500 steps unless it says otherwise. That suits it badly,
so no figure there shows a lead over MPI. [Scaling](#on-200-real-machines) has the figures for 200 machines.
[bench/README.md](../bench/README.md) defines the sizes, workloads, faults and figures.

**The machines' speed drifts,** by a quarter within half an hour, both on real machines and on one host. So a single run
cannot show a difference of a few percent. A figure with a range is the median of three runs, and any other is from one.

## Targets

| what | target | result |
|---|---|---|
| goodput under `kestrel`, `district` | 93% | not shown: [96% and 87%](#real-machines), in two runs that each fall short of the benchmark's rules |
| goodput under `kestrel`, `box` | 88% | missed: [63 to 75%](#goodput), on a host that drifted |
| goodput under `kestrel`, `crowd` | 95% | not shown: [89% and 105%](#4096-workers), in short runs whose steps are too slow to count |
| goodput under `kestrel`, `fleet` | 95% | missed: see [Scaling](#on-200-real-machines) |
| against flat MPI, `district`, `kestrel` | 2 times faster | met |
| against nested MPI, `district`, `kestrel` | faster, with half its lost time | missed: see above |
| no faults and `--protect off`, against nested MPI | no slower | missed against its best setting |
| protection with no faults | at most 3% | missed: 5.6% on 12 real machines, and 1 to 4% at `box` |
| a pod's empty barrier on real machines, against `MPI_Barrier` | 2 times faster | missed: about level. On three machines, twice is the [limit](the-table.md#who-gets-the-core) |
| `storm`: from a silent crash until the pod steps | 1.5 s at p50, 3 s at worst | met at `district` and at `box` |
| `storm`: all time lost to a crash | 3 s at p50 | missed at `district`: 4.3 s. Met at `box` |
| `lossy` | at most twice the time of `kestrel` | met: at `district`, steps take at most 1.16 times as long |
| `heavy`: memory, stall for a save, time lost to a crash | 5 times, 100 ms, 10 s | met, but for the memory of values that cannot be squeezed: see [reads, writes and large saves](figures-of-operations.md) |
| the flood model at 64x64, with a crash in every pod at once | the serial digest | met: see [Scaling](../docs/scaling.md) |

## Real machines

`district` has 192 workers in 16 pods, and 75.8 million cells. It ran on 48 virtual machines and 4 spares, each with
two AMD EPYC cores. **They are slow and uneven.** A round trip takes 1 to 2 ms, through a tunnel that uses the same
cores, and other guests share their hosts. Half an hour before these runs, other such machines took 2.3 ms a calm step.

```sh
polder-bench machine --index $I --hosts 'host[0-51]' --key job.key --data DATA --out OUT --polder-options=--summary \
    {nested,polder},district,wet,none,steps=20000 polder,district,wet,kestrel,steps=180000,seed=814 \
    {unprotected,nested},district,wet,none,steps=14000 {polder,nested},district,wet,kestrel,steps=84000,seed=833 \
    flat,district,wet,kestrel,ranks=1,steps=4000,seed=833 polder,district,wet,storm,steps=84000,seed=901
```

These are of `d1c4681`, in the order in which they ran. MPI is Open MPI.

| `wet` | steps | wall, s | step, ms | 10⁹ cell updates a second | pauses; crashes; [swaps](../docs/unattended.md#sick-machines) | goodput | against the later calm run |
|---|---|---|---|---|---|---|---|
| nested MPI, calm | 20,000 | 113.2, with 36 s to start | **3.85** | 19.7 | | | |
| Polder, calm | 20,000 | 75.5 | 3.72 | 20.4 | 0; 0; 2 | | |
| Polder, `kestrel`, seed 814 | 180,000 | 722.1 | 4.00 | 18.9 | 837; 3; 10 | 96.0% | 107% |
| `--protect off`, calm | 14,000 | 61.5 | 4.28 | 17.7 | | | |
| nested MPI, calm | 14,000 | 67.0 | 4.74 | 16.0 | | | |
| Polder, `kestrel`, seed 833 | 84,000 | 374.1 | 4.44 | 17.1 | 416; 2; 5 | 86.6% | 96.5% |
| nested MPI, seed 833 | 84,000 | 436.1 | 5.18 | 14.6 | 482; 3 | 74.3% | 82.8% |
| flat MPI, seed 833 | 4,000 | 47.6 | 11.74 | 6.5 | 42; 0 | 33.9% | 39.3% |
| Polder, `storm` | 84,000 | 411.2 | 4.88 | 15.5 | 466; 19; 1 | | |

Goodput is against the step in bold, multiplied out, plus 0.7 s to start. The last column goes by `--protect off`, which ran
between the two seeds. A protected job can beat that, since only it can leave a slow machine. Neither seed counts in full:

- **Seed 814** has no calm run of its length, so its digest is unchecked, like flat MPI's. The runs of 84,000 steps all gave the calm digest,
  `8657d7cb5376ca32`.
- **Seed 833** ended before its third crash, which nested MPI met in its last 7 s. Both seeds were picked for a third crash before 440 s.

A first calm run halted after 60 s, because the tunnels to one machine had not come up. That also delayed nested MPI's first start.

| s | until stepping | lost to a crash |
|---|---|---|
| Polder, `kestrel`: the range of five crashes | up to 1.42 | 2.2 to 8.1 |
| Polder, `storm`: p50; worst | 1.39; 1.56 | 4.3; 10.9 |
| nested MPI, `kestrel`: the same | 1.52; 1.57 | 7.1; 12.2 |

The median machine's workers computed for 42 to 44% of a `kestrel` run, and waited for their pod for 35 to 39% and for the
job for 12 to 15%. Four workers share two cores, so computing includes the wait for one.

- **Protection** added 5.6% to calm runs of 7,000 steps, by the sum of 16 that took turns with 16 unprotected ones, on four sets of 12 machines
  (`2a38b84`; `shape=4x12,machines=12,cells=4352`, `--replace-slow=off`). Such short runs also pay for their saves' fresh memory.
- **Swapping slow machines** made calm runs 6% faster in two pairs ([journal](slow-machines.md)).

The rest of this section is of `93c03f2`, when a calm step took 5.0 to 5.8 ms and Polder's under `kestrel` 5.6 to 6.2.

```sh
polder-bench machine ... {polder,nested},district,wet,lossy,steps=4000,seed=7 {polder,mpi},district,barrier,none,steps=500 \
    {unprotected,nested},district,basin,none,steps=6000 polder,district,basin,kestrel,steps=6000,seed=511
```

- **`lossy`** took 6.45 ms a step, and nested MPI 6.35. Their digests agree, but have no calm run to be checked against.
- **MPI's ranks and library** are the best of those tried. Flat MPI's calm step took 12.2 ms with one rank a machine and 24.8 with two,
  and MPICH's about the same. Nested MPI's took 5.5 ms with two ranks, 6.2 with one, and 5.8 with MPICH.
- **Shorter epochs are faster for both,** in calm runs of `47c68b5`: 4.6 ms for `--protect off` at `exchange=150`, and 3.9 for nested MPI
  at 50. Nested MPI at 1 took 13.0.
- **`basin`** took 3.93 ms a step with `--protect off`, 5.54 with nested MPI, and 3.86 protected, through 19 pauses and a crash.
  All three gave one digest.

| an empty barrier, ms: p50; p99 | Polder | `MPI_Barrier`, 2 ranks a machine | 1 rank |
|---|---|---|---|
| a pod, on 3 machines | 1.84; 8.5 | 1.73; 16.2 | 1.64; 4.5 |
| the job, on 48 | 11.1; 24.7 | 22.3; 42.0 | 8.3; 22.6 |

## One host

These are from virtual machines with 32 vCPUs of a shared AMD EPYC host, which ran nothing else. Each
of Polder's machines is a process group, links are loopback TCP, and MPI is Open MPI.

```sh
bench/polder-bench local {polder,unprotected},box,wet,none,steps=3000 unprotected,box,basin,none,steps=4000
```

| `box`, at `ab14401` | wall, s | step, ms | 10⁹ cell updates a second |
|---|---|---|---|
| `wet`, `--protect off` | 13.36 (12.93 to 13.41) | 4.05 (3.87 to 4.06) | 3.17 |
| `wet`, protected | 13.51 (11.89 to 13.54) | 4.15 (3.60 to 4.19) | 3.10 |
| `basin`, `--protect off` | 7.49 (7.35 to 7.63) | 1.58 (1.57 to 1.60) | 8.15 |
| `wet`, `--protect off`, at [the baseline](baseline.md), in turn with the others | 20.74 (20.18 to 20.93) | 6.58 (6.34 to 6.83) | 1.95 |

So the present code is 1.55 times as fast as the baseline. The comparisons with MPI and the runs under faults, below, have
not been repeated on it. They are of `d00a737` unless another commit is named.

### No faults

`box` has 24 workers in 4 pods on 12 machines, and 12.8 million cells. These runs are of `93c03f2`. They ran in
three groups, one before each of Polder's [`kestrel` runs](#under-faults), and the host grew faster from each group to the next.

```sh
bench/polder-bench local {nested,polder,unprotected},box,wet,none,steps=12000
```

| `wet`: wall, s; step, ms; 10⁹ cell updates a second | first group | second | third |
|---|---|---|---|
| nested MPI | 52.91; 4.37; 2.94 | 41.85; 3.45; 3.72 | 39.66; 3.27; 3.93 |
| Polder, protected | 54.24; 4.41; 2.91 | not run | 38.60; 3.13; 4.11 |
| Polder, `--protect off` | 52.67; 4.29; 2.99 | 41.58; 3.37; 3.81 | 37.11; 3.01; 4.27 |

All gave one digest. With `--protect off`, Polder took 0.5 to 6% less time than nested MPI, and protection added 3.0
and 4.0%. The order was always the table's, so the host's drift may have favoured the later rows. Polder takes
about 0.7 s longer than MPI to start, and so loses shorter runs.

The other variants were last run at `d00a737`, before workers [spun](../docs/architecture.md#the-table) while they wait.
Protection cost 1.0% there.

```sh
bench/polder-bench local {unprotected,polder,nested,flat},box,wet,none,steps=3000 \
    unprotected,box,wet,none,steps=3000,slack=0 \
    {unprotected,nested},box,wet,none,steps=3000,exchange={50,1} \
    {unprotected,nested},box,basin,none,steps=4000
```

| at `d00a737` | wall, s | step, ms | 10⁹ cell updates a second |
|---|---|---|---|
| `wet`, Polder, `--protect off` | 14.11 (14.06 to 14.36) | 4.27 (4.26 to 4.68) | 3.01 |
| `wet`, Polder, protected | 14.25 (13.88 to 14.54) | 4.32 (4.25 to 4.42) | 2.97 |
| `wet`, nested MPI | 13.60 (11.16 to 13.79) | 4.38 (3.56 to 4.39) | 2.93 |
| `wet`, flat MPI | 13.01 (8.19 to 15.80) | 4.17 (2.59 to 5.09) | 3.08 |
| `wet`, `--protect off`, `slack=0` | 14.01 | 4.28 | 3.00 |
| `wet`, `--protect off`, `exchange=50` | 10.82 | 3.22 | 3.99 |
| `wet`, nested MPI, `exchange=50` | 10.17 | 3.20 | 4.01 |
| `wet`, `--protect off`, `exchange=1` | 18.17 | 5.72 | 2.25 |
| `wet`, nested MPI, `exchange=1` | 10.54 | 3.34 | 3.85 |
| `basin`, `--protect off` | 8.26 | 1.77 | 7.24 |
| `basin`, nested MPI | 7.02 | 1.63 | 7.86 |

Pods that exchange every 500 steps also step a wide ring of their neighbours' cells, so at this size an interval
of 50 is the best in the table for both.

The interior of a worker's strip takes up to three steps at once, while its edges take one in each
superstep. Nested MPI does the same. Flat MPI cannot, as it learns each step's length only after the
step before.

### Under faults

The `kestrel` runs are of `93c03f2`, and the `storm` runs of `d00a737`.

```sh
bench/polder-bench local --polder-options=--summary \
    polder,box,wet,kestrel,seed=511,steps=108000,digest=02b6bd9d43f08a04 \
    polder,box,wet,kestrel,seed={514,517},steps=122000,digest=5b5fb9085f91d395 \
    polder,box,wet,storm,seed=401,steps=99000,digest=6198f888ee8d2064
bench/polder-bench local {nested,flat},box,wet,kestrel,seed=517,steps=33000,digest=a6fb739740e07cb9
```

The `kestrel` seeds are the first three from 501 whose third crash comes before 445 s. That makes a crash
every 168 s, where the schedule's average is 211 s. MPI's runs are a third as long, with one crash, and so
meet about the same rate.

| `wet` | steps | wall, s | step, ms | 10⁹ cell updates a second | pauses; crashes | until stepping, s | lost to a crash, s |
|---|---|---|---|---|---|---|---|
| Polder, `kestrel`, seed 511 | 108,000 | 516.7 | 4.77 | 2.69 | 598; 3 | 1.19, 1.22, 1.24 | 5.89, 4.61, 4.25 |
| seed 514 | 122,000 | 507.9 | 4.15 | 3.09 | 569; 3 | 1.20, 1.10, 1.00 | 3.20, 3.66, 4.62 |
| seed 517 | 122,000 | 491.3 | 4.02 | 3.20 | 554; 3 | 1.20, 1.12, 1.11 | 3.41, 4.65, 1.92 |
| nested MPI, seed 517 | 33,000 | 161.7 | 4.88 | 2.63 | 199; 1 | 1.11 | 2.19 |
| flat MPI, seed 517 | 33,000 | 178.0 | 5.38 | 2.39 | 212; 1 | 1.07 | 2.19 |
| Polder, `storm` | 99,000 | 496.6 | 5.01 | 2.57 | 547; 24 | p50 1.05, worst 1.33 | p50 1.62, worst 2.47 |

Every run gave the digest in its command. Those are from calm runs of one pod, on another host.

By step time, Polder was 1.02 to 1.22 times as fast as nested MPI, and 1.13 to 1.34 times as fast as flat MPI.
The runs were minutes apart, and the host's drift is larger than those differences.

`polder,box,basin,storm,steps=6000,gap=5,seed=402` gave the calm digest through 13 pauses and 2 crashes,
in 15.32 s against the calm 12.43 s. The worse crash cost 1.57 s.

#### Goodput

The numerator is the step time of one of the calm runs of 12,000 steps above, multiplied out to the faulty run's length,
plus the start. In each group, `--protect off` was the fastest.

| against | seed 511 | seed 514 | seed 517 | nested MPI | flat MPI |
|---|---|---|---|---|---|
| **the fastest calm run of all** | **63.1%** | **72.5%** | **75.0%** | 62.1% | 56.4% |
| the fastest of the group next to the run | 90.0% | 81.2% | 75.0% | 69.5% | 56.4% |

The first row is the benchmark's definition. It also charges the host's drift to the faults: the calm step fell
from 4.29 to 3.01 ms within half an hour. The second row removes part of that. Its groups ran just before Polder's runs, and just
after MPI's.

At `04cb23e`, on a steadier host, seeds 201, 266 and 316 gave 79.5%, 74.5% and 79.7% by the first row's rule.
Their steps took 4.70 to 5.02 ms, and the fastest calm one, nested MPI's, 3.75 ms.

#### Where the time goes

![Shares of the average worker's time, as in the table below](performance-time.svg)

| the average worker, by `polder run --summary`, s | seed 511 | seed 514 | seed 517 | `storm` |
|---|---|---|---|---|
| computing | 378.1 | 359.9 | 349.7 | 386.4 |
| waiting for the pod | 113.4 | 112.1 | 104.5 | 74.5 |
| waiting for the job | 22.7 | 33.6 | 34.8 | 26.2 |
| saving, restoring | 0.8 | 0.6 | 0.6 | 1.9 |
| starting, ending, lost | 2.1 | 2.2 | 2.1 | 8.1 |

Within that, all the crashes together held up their pods for:

| s | seed 511 | seed 514 | seed 517 | `storm` |
|---|---|---|---|---|
| detection | 1.5 | 1.9 | 1.9 | 15.0 |
| restore | 0.6 | 0.5 | 0.6 | 4.7 |
| replay | 11.9 | 8.7 | 7.2 | 15.0 |

The largest loss is the wait at the pod's barrier. Pauses explain about 29 s of it, a quarter of 575 × 0.2 s.
`polder run` gives this account for any job, and a Perfetto trace too: see [Running](../docs/running.md).

### An emulated network

These runs are on one host too. A delay line adds 1.5 ms to each round trip on loopback, about what the
real machines below had. It does not limit bandwidth, or make machines uneven.

```sh
R=round_trip_us=1500
bench/polder-bench local {unprotected,polder,nested,flat},box,wet,none,steps=3000,$R \
    {polder,nested,flat},box,wet,pauses,steps=3000,seed=7,$R \
    {polder,nested},box,wet,lossy,steps=3000,seed=7,$R \
    {polder,mpi},box,barrier,none,steps=500,$R \
    {polder,mpi},box,barrier,none,steps=500,$R,shape=2x12,machines=6,ranks=4
```

| wall, s; step, ms | no faults | `pauses` | `lossy` |
|---|---|---|---|
| Polder, `--protect off` | 14.53; 4.47 | | |
| Polder, protected | 14.94; 4.61 | 15.76; 4.83 | 17.52; 5.07 |
| nested MPI | 13.83; 4.40 | 14.98; 4.80 | 18.85; 4.91 |
| flat MPI | 17.43; 5.63 | 22.37; 7.26 | not run |

Every digest was right. The runs are short: pauses begin after 5 s, and each met 11 to 15. Packet loss
slowed the start most, to 2.3 s for Polder and 4.1 s for MPI.

| an empty barrier, ms: p50; p99 | Polder | `MPI_Barrier` |
|---|---|---|
| a pod of 6, on 3 machines | 1.54; 4.09 | 1.82; 1.90 |
| a pod of 12, on 3 machines | 1.33; 1.81 | 1.90; 2.12 |
| the job, 4x6 on 12 machines | 3.89; 5.74 | 3.80; 4.08 |
| the job, 2x12 on 6 machines | 2.95; 4.09 | 2.19; 3.99 |
| a job of one pod of 6, on 3 machines | 1.02; 1.39 | 1.76; 2.14 |

The last row is newer than the others, and has the agent that [polls](../docs/architecture.md#the-table) while its
workers wait. Without polling it was 1.17; 1.66. It is from `shape=1x6,machines=3,spares=0,steps=300`, on a host
that had other work, in three runs of Polder and two of MPI. Among three machines Polder makes one hop and MPI
two, so it can approach twice MPI's speed but not reach it.

### 4,096 workers

`crowd` has 64 pods of 64 worker processes, on 192 machines. A step is a sleep of 4 ms.

```sh
bench/polder-bench local polder,crowd,paced,kestrel,seed=220,steps={2000,4000} \
    polder,crowd,paced-flat,kestrel,seed=220,steps=100
```

| | steps | wall, s | step, ms | pauses; crashes |
|---|---|---|---|---|
| no faults, `--protect off` | 2,000 | 24.81 | 9.7 | |
| `kestrel` | 2,000 | 27.89 | 11.2 | 30; 1 |
| no faults, `--protect off` | 4,000 | 46.72 | 10.3 | |
| `kestrel` | 4,000 | 44.46 | 9.5 | 51; 1 |
| a flat barrier at every step, no faults, `--protect off` | 100 | 8.56 | 49.4 | |
| a flat barrier at every step, `kestrel` | 100 | 10.02 | 75.2 | 7; 0 |

Each pair gave one digest. The seed puts a crash at 25 s, and no run is long enough for three. Its pod
stepped again after 1.09 and 1.51 s. In the longer run it was back at its step after 13.5 s, and the shorter
one ended before that was seen.

Goodput comes to 89% and 105%, and neither counts: the benchmark asks for steps under 8 ms. The runs keep
about 29 of the 32 vCPUs busy, so a stopped pod leaves its CPU time to the others, and the host's drift is
as large as the loss.

Steps have become cheaper since, but goodput has not been measured again. With 48 pods on 24 vCPUs, which is
as many workers a core, and other work on the host, `23fb24d` took 9.1 and 9.2 ms a step where `ce5e284` took 13.2.
Over half of that gain is in the workers, mostly from `bench-paced` itself: it is linked at a fixed address, and in such a crowd its
sleeps may end up to 0.5 ms late, so that they share timer interrupts. At this size a crash is also
[noticed later](../docs/guarantees.md#time-limits), after 2.8 s.

## Scaling

### On 200 real machines

This is the benchmark's `fleet`: the `wet` flood at 64x64 with 34,000 cells on a side, on 192 machines and 8
spares. Each is a virtual machine with two AMD EPYC cores and 8 GiB, and runs 21 or 22 workers, or 2 Open MPI ranks.
**Their network is slow and uneven.** A round trip takes 1 to 2 ms, through a tunnel that uses the same cores, and
the machines' speeds differ and drift. Each row is one run.

| target | result |
|---|---|
| goodput of 95% under `kestrel` | missed: 80.2%. Nested MPI has 72% and flat MPI 19% |
| no faults and `--protect off`, no slower than nested MPI | missed: a step takes 4.6% longer |
| the failure-free digest after a power loss in every pod, and after a cut and a resume | met |
| 15 s from the last agent's start to the first superstep | met: every pod had stepped within 7.2 s, in nine runs. The first job superstep, of 500 steps, ends after about 18 s |
| under `storm`, a crash costs at most twice what it does at [`district`](#real-machines) | missed: 3.3 times at p50, and just over twice at worst |
| no live machine is evicted | met in every run |
| no hot spot | met in two readings under `kestrel`, though earlier code could make the root the busiest |
| 90% of the step rate from 16 to 64 pods | met against the median of four runs, 103%. Against the fastest, 89% |

```sh
polder-bench machine --index $I --hosts 'host[0-199]' --key job.key --data DATA --out OUT --polder-options=--summary \
    {nested,unprotected},fleet,wet,none,steps=5000 {polder,nested},fleet,wet,kestrel,steps=20000,seed=1175 \
    polder,fleet,wet,storm,steps=5000,seed=1176
```

| at `bcc5ae0` | steps | wall, s | step, ms | 10⁹ cell updates a second | pauses; crashes | until stepping, s | lost to a crash, s |
|---|---|---|---|---|---|---|---|
| nested MPI, calm | 5,000 | 77.9 | 14.9 | 77.8 | | | |
| `--protect off`, calm | 5,000 | 83.0 | 15.5 | 74.4 | | | |
| Polder, `kestrel` | 20,000 | 375.1 | 18.4 | 62.7 | 459; 2 | 3.5, 4.0 | 22.6, 33.5 |
| nested MPI, `kestrel` | 18,998 | ended at 400 | 20.6 | 56.2 | 485; 2 | 5.1, 5.6 | 30.0, 23.1 |
| Polder, `storm` | 5,000 | 157.6 | 30.6 | 37.8 | 185; 8 | p50 4.6, worst 5.9 | p50 14.2, worst 22.3 |
| flat MPI, `kestrel`, at `a56952e` with seed 1041 | 1,655 | ended at 130 | 76.9 | 15.0 | 154; 1 | 5.8 | 9.4 |

The run of 20,000 steps gave the calm digest, `d6b0886ac9d13b94`, and those of 5,000 `cb36a16ebc55f9b1`. MPI's `kestrel` runs did not finish, so their
digests are unchecked and their goodput is by step time. On an earlier day nested MPI kept 86%, and it ran here with Polder's shape and exchange interval, which are far from [its best](../docs/performance.md).
`kestrel` ended before its third crash, and `storm` has 8 where the benchmark asks for 20.

Crashes are the largest loss. By Polder's own estimate a save cost the median pod 0.9 s and the dearest 1.3 s, so saves came about 25 s apart and replays were long.
"Lost to a crash" is the pod's time. A pod that was ahead of the others costs the job less.

The rest of this section is of `a56952e`, or of `dfc6a8d` for the second power loss, the 16 pods and `hot`.

#### Power losses, a cut and resumes

Two jobs of 5,000 steps ran with `polder run --join` and `--save-every job=2`. Both ended with the calm digest. In
each, one machine in every pod lost power at once, a keeper among them, and its agent was started again 6 s later.

| | result |
|---|---|
| power loss at `a56952e`, with `--cut-off-after 20` | The two keepers left were overloaded. Only 30 pods had a new view after 20 s, and **the job halted** |
| power loss with the change of `dfc6a8d` | All 64 pods had a new view within 3.8 s, and were protected after 44 s. |
| one pod cut off, with `--cut-off-after 20` | Both sides halted, within 24 s |
| a resume, from the command until every pod steps | 11 s after the first halt, and 8 s after the second |
| a job save, from its boundary until it is on disks | 7 to 10 s in seven saves, behind the steps. It takes about 310 MiB of each disk |

#### Load on each machine

| under `kestrel`, by each machine's own counters | median | highest |
|---|---|---|
| CPU | 55% | 86% |
| peak memory, with the system's 0.3 GiB | 1.9 GiB | 2.4 GiB |
| sent | 7.9 MB/s | 15.6 MB/s |

At `bcc5ae0`, two readings from outside the machines under `kestrel`, of half a minute each, gave medians of 74% and 61% of their cores. The busiest
five had 93 to 98%. The root, which keeps the store too, was in neither five, although it had topped one reading of `a56952e`.

#### Weak scaling and `hot`

Four jobs of 16 pods ran at once, each on 48 of these machines, as
`unprotected,fleet,wet,none,steps=2500,shape=16x64,machines=48,spares=0,cells=17000`. Their steps took 16.3, 18.8, 19.2 and
19.5 ms, against 18.3 and 18.4 ms for 64 pods. All four gave one digest.

| `polder,fleet,hot,none` | superstep, with the job's boundaries | 10⁶ reads and adds a second |
|---|---|---|
| `steps=20` | 256 ms. Between the boundaries, p50 is 59 ms | 16 |
| `steps=100`, ended at step 63 after 35 s | 486 ms | 8.4 |

Most of that time goes to the job's boundaries, where every machine sends to every other. Neither digest was checked.

### A crash in each of 64 pods, on one host

    python3 -m pytest -rP --crowd tests/faults/test_crowd.py

The flood model runs at 64x64, on 192 machines and 4 spares, with 512 cells on a side and 200 steps. Once
every pod has a save, 64 machines freeze at once and lose their disks. The root, which is a keeper too,
and 21 other leaders are among them.

Two runs on 32 AMD EPYC vCPUs, the later at `23fb24d`, gave the serial loop's digest in 67 and 61 s. Other work
took about a third of the host. From the last agent's start to the end of the first job superstep took 20 and
22 s, and from the crashes until all pods were protected 34 and 23 s. Much of that is 4,096 workers starting
on one host, which a fleet would spread over its machines.

No live machine was taken for dead, and the test fails if one is. On so crowded a host an agent can wait 0.7 s
for a core, so a crash takes 2.8 s of silence there. A pod that does end up on one machine competes for
spares with pods on two, and halts the job if it gets none.

