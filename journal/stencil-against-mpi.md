# The stencil library against MPI, on real machines

The aim was a lead of 1.5 under faults, and 58% of the roofline. We reached about 1.3 and 50%. [The last section](#after-a-second-attempt) has the runs behind
[docs/performance.md](../docs/performance.md). All before it are of `8924a5f`, on five sets of two-core machines at once, with seeds fixed beforehand.
Compare only within a set.

## The peer moved too

At `b48aecc`, `quarter` took 18.5 ms a calm step and MPI 9.4 to 10.5. Polder now takes 5.85, but MPI got the same kernel and
[tiles deep in time](mpi-stencil-peers.md), and takes 6.2 to 6.8 under pauses. That is 43 to 46% of the roofline, about the share that it had
of the slower kernel's. A lead of 1.4 over it would need 62%.

Our wrong guess was that pauses would cost MPI much more than us. They cost Polder about 4%, and a ring of 64 steps with overlap seems to hide most of a pause too.
What MPI cannot hide is a crash, and work that moves.

## Runs

In ms a step, by round. The second round ran backwards, and each round has the next seed. MPI is Open MPI unless MPICH is named.

| set 1: `quarter`, `wet`, `pauses`, 12,000 steps | |
|---|---|
| the kernel on all cores, 10⁹ cells a second, around the rounds | 105.2, 99.1, 96.6, 99.4 |
| Polder, seeds from 3101 | 5.831, 6.092, 6.271 |
| `nested`, exchange 64 | 6.199, 6.802, 6.657 |
| Polder, `--exchange-every 500` | 6.777, 6.973, 6.992 |
| Polder, calm | 5.840, 5.938, 5.851 |
| Polder, seeds from 3104 | 6.046, 6.035 |
| MPICH, exchange 64, in turn with that | 6.759, 6.653 |

| the search on set 1: 4,000 steps, seed 3110 | exchange 32 | 64 | 128 | 64, MPICH | 64, one rank a machine | `flat`, 1,000 steps |
|---|---|---|---|---|---|---|
| | 6.730 | 6.466 | 6.812 | 6.219 | 9.881 | 43.08 |

MPICH's 4% in that one short run is why it got rounds of its own. `flat`'s digest is unchecked, and its ranks were not searched.

| `quarter`, `wet`, `kestrel`, 36,000 steps | set 3, seed 3301 | set 3, 3302 | set 4, 3303 |
|---|---|---|---|
| Polder | 6.104 | 6.302 | 6.365 |
| `nested`, exchange 64 | 7.855 | 8.118 | 8.468 |
| MPICH, exchange 64, ten minutes later | | | 8.042 |
| `--protect off`, calm, 12,000 steps | 5.934 | 5.918 | 5.730 |
| Polder, calm, 12,000 steps | | | 6.220 |
| s lost to the crash: Polder; the best MPI | 6.4; 16.5 | 15.4; 29.5 | 17.3; 23.4 |

Every run met one crash and gave `4959f842d32ed93a`. `storm` on set 4 (seed 3304, 46,000 steps) took 8.424 ms a step through 413 pauses and 18 crashes,
two short of the benchmark's twenty. It gave `8e556c69abf2dae6`, as did a calm run on set 2. A crash costs less there, because saves come closer together.

| set 2: `quarter`, `basin`, `pauses`, 24,000 steps | seed 3201 | 3202 | 3203 | 3204 | set 3, 3205 |
|---|---|---|---|---|---|
| Polder | 2.589 | 2.830 | 2.512 | 2.836 | 2.672 |
| exchange 16 | | | | 3.995 | |
| 32 | 3.646 | | | 3.684 | MPICH: 5.676 |
| 64 | 3.843 | 3.824 | 3.675 | | |
| 128 | 3.811 | | | | |

An exchange every 32 steps is about 4% better than 64, so the second and third rounds flatter Polder by that much. The fourth gave 1.30.

| set 5: `district`, `wet`, `pauses`, 24,000 steps | seed 3401 | 3402 | 3403 | set 3, 3404 |
|---|---|---|---|---|
| Polder | 1.952 | 2.087 | 2.044 | 1.980 |
| exchange 32 | 2.653 | | | |
| 64 | 2.795 | 2.611 | 2.734 | MPICH: 2.443 |
| 128 | 2.758 | | | |

| set 5: `trial`, `heat3d`, `pauses`, 1,000 steps | seed 3501 | 3502 | 3503 |
|---|---|---|---|
| Polder | 71.33 | 74.71 | 72.53 |
| exchange 8 | 60.70 | 62.00 | 61.22 |
| 16 | 57.43 | | |

Here the search ended at its edge, so MPI's best may be better still. The cube's faces are large, and both contenders are far from the roofline of 8.8 ms.
Polder's machines spend 15% on packing and planning, and their agents 7% of the cores on 1.6 GB of halos and saves each.

## The roofline of each stage

For `quarter`, `wet`, `pauses`, from the median machine's account. The steps between stages are by arithmetic, not by separate runs.

| | ms a step | share |
|---|---|---|
| the kernel in cache, on all cores | 2.9 | 100% |
| the kernel in place, at 1.23 ns a cell | 3.7 | 78% |
| and packing and planning | 4.0 | 73% |
| and cores that are idle, or taken by the agent and the tunnel | 5.0 | 58% |
| and waiting for neighbours | 6.0 | 48% |

So even with no waiting the share would only just reach 58%. What each change gained by itself is in [tiling](stencil-tiling.md),
[moving cuts](stencil-balance.md), [bytes](stencil-bytes.md) and [the kernel](flood-on-the-stencil.md).

## After a second attempt

These are of `b1c2929`: after [the deferred heart](stencil-slack.md), [the spread fetch](stencil-tiling.md#the-row-that-a-tile-takes-in), which MPI has too, and [faster restarts](recovery.md).
All sets were part of one fleet of 252, whose tunnels cost more: 15 to 16% of the cores were idle or taken, against 12 to 13% on 52 machines alone. There, a little earlier, `pauses` took 5.31 and 5.61 ms
against MPI's 6.43, a share of 54 and 51%. So compare the leads with those above, and not the times. MPI's settings were not searched again, but for `heat3d`: 52.8 ms at an exchange of 16, and 56.9 at 24.

| ms a step, by round | Polder | MPI |
|---|---|---|
| `quarter`, `wet`, `kestrel`, seeds from 6201 | 6.410, 6.642, 6.321 | 8.455, 8.451, 9.211 |
| the same machines, calm, 9,000 steps | 6.329, 5.971, 6.473; unprotected 5.597, 5.723, 6.068 | |
| `quarter`, `wet`, `pauses`, seeds from 6301 | none; 6.027 | 6.939, 6.862; MPICH 7.752 |
| the same, `--exchange-every 500` | 7.046, 7.242 | |
| `quarter`, `basin`, `pauses`, seeds from 6401 | none; 2.374, 2.350 | 4.879, 4.943, 5.853 |
| `district`, `wet`, `pauses`, seeds from 6501 | 1.866, 1.906, 1.938 | exchange 32: 2.449, 2.356, 2.642; MPICH at 64: 2.425, 2.415, 2.502 |
| `trial`, `heat3d`, `pauses`, seeds from 6701 | 58.7, 65.5, 70.9 | 62.0, 61.6, 62.5 |
| `quarter`, `wet`, `storm`, seed 6601, 48,000 steps, digest unchecked | 7.682, through 386 pauses and 18 crashes | |
| `fleet`, `wet`, `kestrel`, seeds from 6101 | 6.540, 6.787 | 8.533, 8.329 |
| `fleet`, `basin`, `pauses`, seed 6110 | 2.737 | 4.844 |
| `fleet`, `hot`, 100 steps | 294; 613 at `b48aecc`, with the same digest. Medians on rank 0: 130 and 527 | |

The first Polder runs of `pauses` and `basin` did not start, as an agent of ours from an earlier test still held a port. The report of the third round of `pauses` was lost, which leaves it one pair. MPI met a second crash in the first round at `fleet`, as its run was longer.
MPI on `basin` took 3.7 ms at `8924a5f` over 24,000 steps, and 4.9 here over 40,000 on other machines. We do not know how much of that is the water's moving and how much one slow machine, so
the lead of 2 is not shown to be our gain.

**The lead under `kestrel` did not move beyond the noise:** 1.32, 1.27 and 1.46, after 1.29, 1.29 and 1.26. Four of our six crashes under `kestrel` lost 14 to 18 s. The one that we traced fell at the end of an interval of 14 to 16 s, to which the
interval grows after three minutes with no crash. Young's own interval would be a third longer. By the model in [when-to-save.md](when-to-save.md) it would gain 0.3% of the wall time, and break the limit of 10 s for a crash.

A step under `kestrel` at `quarter`, from the median machine's account:

| | ms a step | share |
|---|---|---|
| the kernel in cache, on all cores | 2.9 | 100% |
| the kernel in place | 3.6 | 81% |
| and packing, planning and saving | 3.9 | 75% |
| and cores taken by the tunnel, the agent or a pause | 4.9 | 59% |
| and waiting for slow neighbours, and for replays | 6.3 | 46% |
| and starting and ending | 6.4 | 45% |

A lead of 1.5 needs 5.6 ms. Of a machine's 200% of CPU, the tunnel and its interrupts took about 20 and the agent 5, for 10 MB/s each way. Three fifths of those bytes are halos, at about 26 bits a cell, and
most of the rest is saves.

### The global array on 12 machines

One protected pod of 24 workers against 24 ranks of Open MPI, in three rounds. These are mean ms a step, and all digests agreed.

| | Polder | MPI |
|---|---|---|
| stencil, 12,000 square | 43.0, 43.9, 40.5 | 18.9, 18.9, 19.0 |
| transpose, 7,200 square | 1,421, 1,031, 1,078 | 491, 483, 369 |
| updates, 20,000 a worker | 15.5, 14.5, 11.5 | 36.6, 38.4, 32.8 |
| sparse product, 6 million rows | 566, 566, 575 | no step within 35 s, three times |

### A crash in every pod

At `fleet`, the machine with each pod's rank 32 was frozen at the same instant, one keeper among them. They came back as empty spares 6.5 s later. The job gave the calm digest. In the logs that we kept, of 63 pods,
only the frozen were evicted. A pod was protected again after 2.9 s at the median and 6.7 s at worst. Since there were 8 spares, 55 pods then moved to a returned machine, and the last was protected after 33.6 s.

A first try cut the power of 64 machines that we had picked by number. Two of them were in one pod, so the job halted, as promise 5 says.

## What to try next

- A replay that shares a crashed machine's box among idle machines. A crash under `kestrel` still costs up to 7% of a run.
- A census that is awaited a leg later, worth 3% in a model that has been too hopeful once.
- In three dimensions, cheaper packing and saves.

## Notes on the manual's table of where the time goes

- On `wet` the kernel takes 1.22 ns a cell, where the roofline's, in cache and with no network, takes 0.93.
- Most waiting is for a machine whose cores have just slowed down. The cuts follow within a few supersteps.
- A machine at `district` has work for only 0.1 s without its neighbours, so a pause of 0.2 s holds them up.
- `heat3d` sends 1.7 MB for each machine and step, thirty times as much as the flood.
