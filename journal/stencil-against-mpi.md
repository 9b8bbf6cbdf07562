# The stencil library against MPI, on real machines

The aim was a lead of 1.5 under faults, and 58% of the roofline. We reached 1.29 and 50%. These are the runs behind
[docs/performance.md](../docs/performance.md). All are of `8924a5f`, on five sets of two-core machines at once, with seeds fixed beforehand.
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

## What to try next

- A second leg of slack, worth 6% in a replay of measured speeds.
- A replay that shares a crashed machine's box among its pod. Today a crash under `kestrel` costs up to 8% of a run.
- In three dimensions, halos that are squeezed and sent straight from the captain's memory.
