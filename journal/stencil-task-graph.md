# One graph of tasks for a machine's threads

This replaces the fork and join for each zone in [running ahead](stencil-running-ahead.md), and its survey of resting cells at the start of each leg.

## The problem

On 48 real machines, running ahead had cut the waiting from 13% to 5%, and a step had become slower. Cores were idle for 17% of the time, and planning took 2.6%.
Threads joined at the end of the rim, the core, each piece of running ahead and the gaps. All stood still while one thread planned, packed, copied the boundary or loaded constants.
A piece of running ahead was half a leg, and an exchange that had come waited for it. On `heat3d`, the serial part took 14 to 24% of the time.

## The design

A leg is cut into **stages** of at most 64 steps, and each zone of a stage into **pieces**. Every other piece shrinks and needs no neighbour, and those between grow into the room. So a quarter to a half of them can run at once, from the first step.
A **sweep** takes one piece through one stage, in tiles that stay in the cache. It follows the earlier sweeps that come within its reach, in its own stage or the one before. That one rule orders all zones and legs.

The program's thread steps nothing. It adds sweeps, waits for those under the cells that it must send, and waits for the exchange. A thread with nothing to do adds a piece of running ahead.
A sweep gives way to an earlier leg after any tile. Threads stop only for `prepare`, for a move of the storage and at a superstep's end.

| option | verdict |
|---|---|
| A task for each skewed tile | Not built. A wavefront starts and ends on one thread in each zone, and has ten times the tasks |
| One fixed lattice, whose pieces are rim or core as a whole | Not built. With rows of 450 cells, half of a box of 1,000 would be rim, and the core is the slack |
| **Pieces cut for each zone, ordered by their hulls** | Chosen |
| As well, the next rim and all that it follows go before the present core | Built and dropped. The rig gave 87.3 and 85.7%, against 88.8 and 87.1% without |

## What it gains

On an idle host with 32 cores and AVX2, `92a39504` against `49bac01d`. These are whole commands with no faults, in seconds, and all the runs that we made. Polder is protected, and MPICH takes no checkpoints.

| | before | after | MPICH |
|---|---|---|---|
| `box`, `wet`, 800 steps | 7.29, 7.22 | 6.10, 6.51 | 6.21 |
| its idle cores; ns a cell | 5.9%; 12.7 | 0.3%; 11.4 | |
| `box`, `heat3d`, 160 steps | 16.2 | 11.1 | 8.0, 8.3 |
| one process, `wet`, 150 cells square, 8,000 steps | 0.92, 0.89 | 0.40, 0.43 | |
| 400 cells, 4,000 steps | 1.38, 1.30 | 0.56, 0.57 | |
| 3,000 cells, 200 steps | 1.31, 1.32 | 0.91, 0.98 | |
| `basin`, 1,000 cells, 4,000 steps | 1.71, 1.69 | 2.16, 2.27 | |

**The last row was a loss,** as its water lay in a few pieces. Pieces of 12 rows for 24 took 1.38 s, so their thickness now follows the share of blocks that move.
Pieces of 4 rows took five times as long on the smallest grid. One thread plans them all, and they share one lock.

On twelve real machines, `trial` under `pauses`, with a roofline of 22.05 ms a step:

| | before | after | MPICH |
|---|---|---|---|
| `wet`, ms a step | 34.3, 33.0 | 32.5, 29.6, 30.6, 30.8 | 32.4 |
| idle or taken; planning; waiting | 14%; 1.8%; 2.5% | 10%; 0.6%; 2 to 4% | |
| `basin`, ms a step | 11.4 | 10.1 | |

That is 68 to 74% of the roofline, in runs of 1,000 steps that spend 7% on their start and end. Pauses explain 2 of the 10 idle points, and the agent 3.
MPICH has 68% there, so **without crashes no runtime could lead it by more than 1.5.**

The rig with 48 sleeping machines has one thread each, and gave 85.5% for 86.9%, in one run each.

## Resting cells

A sweep now marks the blocks that it leaves moving, while they are in the cache. The marks on all cells from which a later sweep follows are complete when that begins, so no survey stands between two legs.
A front used to wake all that it could reach in a leg of up to 256 steps. Now that is a stage. Seconds of one core, with the variants sharing it:

| | Malpasset | Merewether |
|---|---|---|
| stages of 64 steps, blocks of 32 by 32 | 4.41 | 4.89 |
| **16 steps where fronts are many, 16 by 32** | 3.95 | 4.58 |
| 16 steps, 16 by 16 | 3.94 | 4.50 |

On two and four threads stages were short already, and the gain was from nothing to 7%. Stages of 8 steps with blocks of 8 rows lost 8 to 13% there. We had hoped for a third, from the count of dry vectors,
but a dry vector is cheap, and a small call of the kernel is not.

`Rules::rest_lasts` and `rest_reach` spare the flood a pass over all dry land in each period, which had been about a fifth of `coast`'s CPU. A long reach had also cut the legs of a lone machine to one or two steps.
With all of this entry's first commit, a step of `coast` with 41 million cells on four cores fell from 168 to 72 ms. We did not time those parts alone.

## Legs and supersteps

- Legs had been lengthened for the threads' waits. Without that, `box` took 6.13 s on `wet` and 10.5 s on `heat3d`, so it went.
- A superstep at `box` took 2.9 s, and a crash replays from a superstep's end. It now ends after four legs, unless that is under 0.25 s. The rig gave 88.8, 87.0 and 85.7%, against 89.3, 87.0 and 87.0%.
- A stride of a twentieth of the box, for a twelfth, lost 1.2 points on each of three seeds.
- Half as long legs for a long reach halved `coast`'s waiting on five machines, and added as much in packing and loading. Dropped.

## Jumps of the cuts

On 448 real machines, `coast` stepped for about 50 s, of which the median machine computed for 14 and waited for about 28. Some spent 15 s on loading the ground that they had been given.
On 40 local machines we counted what came to each machine in each leg. At the start of each period, some machine got one or two whole new boxes, and all wait for it at the next review.

| | the worst machine's new cells, in boxes, summed over 48 legs |
|---|---|
| as it was | 9.6 |
| no jump after an advance of under 512 steps | 6.4 |
| and no jump of a lower planner before the root's first | 4.8 |

The work was shared no worse. That is one run each, with eight machines on a core, so it shows no time. Four of the remaining boxes are the opening's.

## Memory

Pages that a cut has left are now given back, and rows are laid out anew once they waste a fifth. On `coast` with 20 million cells and six machines, the mean peak went from 752 to 706 MiB, which is within the noise of such runs.
That is 7.8 times a mean machine's fields and records, and `wet` takes 5.0 times. **The aim of 4 is missed.** Two buffers with their margins are about 3 times, and the boundary copy is up to 1 more.

## On 48 real machines

`f1ad5a0c` under `pauses`, one run each. MPI's setting was searched over two libraries and four intervals, in shorter runs.

| ms a step | Polder | the best MPI | roofline |
|---|---|---|---|
| `quarter`, `wet` | 19.4 | 21.4 | 13.3 |
| the same with `--exchange-every 500` | 26.6 | | |
| `trial`, `heat3d`, with MPI's default setting | 41.5 | 40.2 | 8.0 |

So `wet` has 68% of the roofline, where it had 56 to 60%, and a lead of 1.10. **The aims of 70% and 2 are missed.** A cell takes 4.97 ns in place, and 4.4 in the cache.
In the middle of the run, the flood had 82% of a machine's cores and its system calls and faults 5%. The agent and the tunnel took 3% each, the host 2.5%, and 4% were idle.
`coast` with 17,000 cells still waits for 25% of its time, and a machine sends 1.2 GB in a minute.

## The published cases on many threads

Whole commands of `7f2bee52` on the idle host, in seconds, one run each. Each case's finished runs gave one digest. Some of the host's 32 cores may be two threads of one.

| cores | 1 | 4 | 8 | 16 | 32 | 32, with pieces of at most 192 columns |
|---|---|---|---|---|---|---|
| Merewether | 8.9 | 3.8 | 2.2 | 2.7 | 3.4 | 3.7 |
| Test 8A | 8.3 | 4.1 | 2.4 | 2.4 | 3.7 | 2.5 |
| Malpasset | 2.9 | 1.3 | 1.2 | 1.4 | 2.1 | 1.8 |
| Carlisle | over 20 | 13.1 | 10.2 | 10.3 | 13.4 | 12.0 |

**They stop gaining at 8 cores, and are slower on 32.** Only about 6 of the 32 were busy on average. A piece takes tens of microseconds, so we suspect the time to wake a thread that has fallen asleep.
We have not shown that, nor timed the old design on them. Thicker pieces helped Merewether and Malpasset by a tenth to a fifth.

## What is left

- **`heat3d` is still behind MPI,** by 3% on real machines, and by a third in whole short runs at `box`. Packing takes 6%, waiting 6% and saves 3%. Tiles of 0.4 to 2 MB, square or flat, took 10.5 to 13.4 s with no order to be seen.
- **`--exchange-every 500`.** With legs of the same share of the box, the rig gives 88% on even machines, 87% on uneven ones, and 60 to 71% when speeds change. The default gives 88%.
  Following only the mean speed of 20 legs gave 61 to 77%. Short legs within a pod are not built.
- A long reach still widens every halo of the grid.
