# The flood kernel

The target was 2.5 ns a wet cell on one core, with the same bits on every processor. Times below are
from `polder-flood-kernel-benchmark` on a 32-core AMD EPYC with AVX-512. Other work kept its load
between 30 and 90, and one setting varied by up to half between runs, so variants ran side by side
and only large differences mean anything.

## What it is

- **One sweep, in place.** New flows go to a few row buffers, and a row is replaced once the sweep
  has passed it. That moves 28 bytes a cell, where a second copy of the state would move 40 and
  double every save.
- **One division and one square root a face.** The friction's h^(-7/3) comes from a guess made of the
  float's bits and a polynomial of degree 4, within 2e-5. Every operation is exactly rounded.
- **No denormal mode.** Flows under 1e-12 become zero by a mask, so no result depends on a
  processor's flags.
- **A bit for each 16 cells** says that they are dry and still. A set bit is never wrong, so the map
  starts all set after a rollback and is never saved.

## Tried

| change | ns a cell, before and after | kept |
|---|---|---|
| a shorter chain for the power: an integer guess, and Estrin's form | 1.54 to 1.35, in cache | yes |
| prefetching the next row | 1.95 to 1.55 on `wet`, 0.96 to 0.66 on `basin` (3,584 square, best of 3) | yes |
| sweeping south and north by turns | 20 copies at once, medians of 5 rounds: 2.17 to 2.38, against 1.85 to 2.27 | yes |
| three short loops over a batch of faces | 1.32 to 1.74 at best | no |
| overlapping one vector's second half with the next one's first | an epoch of one strip: 476 to 614 ms at best | no |
| GCC's `-fschedule-insns` | no difference that the noise let through | no |

The profile piles up behind the division, so we guessed that the loop waits on its own long chain.
Neither way of breaking the chain helped.

## What went wrong

**Skipping made `basin` slower than `wet`:** 6.5 against 1.5 ns a cell at 512 square. The sweep
covered the wet chunks and one cell more. A chunk that is stepped only in part cannot be called dry,
so it was marked wet, and the marks crept outward by a chunk at each step. Stepping whole chunks
brought `basin` to 1.0.

**Steady flow down a slope lost 2.3e-4 of its water.** In a steady state each cell's small net gain
is the same at every step, and one under half the spacing of floats is rounded away every time. Now
each face moves a whole number of grains of 2^-21 m, which both cells add exactly up to a depth of
8 m. Rain and inflows come in the same grains. Merewether then balanced to 4e-12 m³ of 19,700.

## The time step

With no `time_step`, one is chosen for 500 steps at a time, from the deepest water 500 steps earlier.
The lag lets the reduction travel with the borders, and the fixed period makes the steps independent
of the exchange interval. The price is a wide margin: twice that depth, 1 m more, and all that the
forcing could add to one cell in 1,000 steps. Merewether takes 16,469 steps against the 20,000 of its
given time step. Test 4 pours its inflow into four cells, and takes 80,964 against 36,000.

## With all cores busy

One host took 6 ns for a stepped cell with 24 workers ([flood-wavefront.md](flood-wavefront.md)). We
could not get that host again. On another, a Zen 5 at 3 GHz with no performance counters, the same
code took 1.5 ns at best and 2.3 on average, whether 4 threads ran or 24. A copy of the loop on a
few rows in cache varied as much, so the factor is most likely other threads on the same cores, and
not memory. Division and square root need only 18 of the 110 cycles that a vector took.
What counts is the number of instructions.

Each variant was a shared library. The same threads took turns with all of them on strips of 597 by
about 1,800 cells, so that they met the same neighbours. Times are mean ns of CPU a cell, and compare
only within a row.

| change | before, after | kept |
|---|---|---|
| aligned vectors, one stride for all water, loads shared by both faces, huge pages for the ground | 2.20, 1.75; with AVX2 3.02, 2.62 | yes |
| the flows in two to four short loops, grouped in nine ways | 1.64, 1.63 to 1.76 | no |
| moving the water in the flows' loop (a prototype with wrong edges) | 1.84, 1.87 | no |
| `-fschedule-insns`, `-mtune=znver3`, unrolling | 1.49, 1.47 to 1.55 | no |
| no prefetch | 1.49, 1.66 | no |
| all five sweeps sharing the first one's prefetches | 1.82, 1.83 to 1.85 | no |
| panels of 1,024 columns | 2.27, 2.48 | no |
| batches of 2, 3 or 8 steps | 1.75; 1.80, 1.67, 1.96 | no |
| fused multiply-add, which changes the bits | 1.75, 1.62; with AVX2 2.62, 2.22 | no |

A stand-alone copy of the loop had promised 30% from the short loops. In the real sweep they gained
nothing, so we stopped trusting copies. On strips of 143 rows, as in `fleet`, batches of 2 or 3 were
a tenth faster than 5, but whole runs on two cores varied by more than that.

## Dry rows were not free

On `basin` the slowest worker took 2.2 times the mean, and spent half of that outside the kernel. The chunks at
both ends of every row counted as wet, in case a seam brought water, so each dry row stepped several
vectors and missed the cache for each. Now a bit describes the chunk as it is in memory, and a seam
tells the map what it swaps in and out. The slowest worker then took 1.25 times the mean.

Nested MPI shares all of this and [the new cuts](flood-plan.md), and has no other change. At `box`, in
two runs of 1,500 steps each:

| ms a step | before | after |
|---|---|---|
| `wet` | 2.53, 2.47 | 2.02, 2.06 |
| `basin` | 2.62, 3.92 | 0.81, 0.93 |

## The loop's long chain, once more

The profile still piles up behind the division, and the loop takes about 43 cycles a vector at best where its
arithmetic needs 27. So we cut a face's flow into four stages (the push, the power, the division, the cap) and
had each iteration run them for different vectors, in registers. All variants gave the same bits. They took turns
in one process, on a strip of 597 by 1,280 cells.

| ns a cell, on one thread | 5th percentile | median |
|---|---|---|
| as it is | 1.22 | 1.56 |
| two, three and four stages in flight | 1.22, 1.14, 1.17 | 1.59, 1.54, 1.63 |
| two and three short loops | 1.39, 1.38 | 1.77, 1.78 |

On 32 threads the best of them gave 1.70 against 1.74. A strip that fits the cache was no faster than one that
does not, and the host streams 195 GB/s where the sweep needs 50. So the spread is other threads on the same
core, against which only fewer instructions help. Nothing was kept.

## The staggered scheme's roofline

All of the above is of the local inertial scheme. For [the staggered one](flood-staggered.md), the aim was a quarter of the time of 0.3.0 on four published cases. **It was missed.** [flood-strides.md](flood-strides.md) has the later trials.

Counted by hand, a vector of wet cells takes about 20 operations to move its water, 80 to prepare its cells, and 75 for each of two faces, or 90 with AVX2. A closed face beside one adds 30, and fast flow 15.
That makes 250 to 340 with AVX-512, and 280 to 380 with AVX2. Four are square roots, and five are divisions.

On a Xeon of 2.3 to 2.8 GHz we measured 0.18 to 0.24 ns for an operation of either width, which is two in a cycle, and 4.8 ns for a square root of 16 lanes.

| | cycles for a vector | ns a cell | measured on Test 8A, where films keep most vectors wet and in both branches |
|---|---|---|---|
| AVX-512 | 125 to 170 | 3.1 to 4.3 | 5.6 to 5.9 |
| AVX2, with three ports for some operations | 95 to 190 | 4.7 to 9.5 | 7.8 to 8.0 |

So the loops are within 1.4 to 1.7 times what their arithmetic allows, on a host whose other threads share those ports. Twice the speed needs half the operations, which means another scheme.

The profile piled up behind the square root and the division, and once more we guessed that the long chain was the limit. It was not. These took turns in one process, on the final states of the four cases, in tiles of 16 rows.
The figures are medians of nine, in ns for each cell of the grid, and compare only within a row.

| | Merewether | Test 8A | Malpasset | Carlisle |
|---|---|---|---|---|
| AVX-512: one loop for both faces; three loops a face over a list of wet vectors | 2.54; 2.81 | 6.30; 6.60 | 3.36; 3.80 | 5.40; 5.61 |
| the three loops in panels of 160 columns; with zeros stored for all vectors, to spare a branch | 3.08; 2.92 | 6.39; 6.61 | 3.81; 3.44 | 5.65; 5.80 |
| AVX-512: as it was; one loop a face; **two loops a face** | 2.96; 3.14; 2.90 | 6.03; 6.31; 5.88 | 2.32; 2.51; 2.37 | 3.66; 4.00; 3.71 |
| the same with AVX2 | 4.39; 4.80; 4.41 | 8.69; 9.10; 8.01 | 3.75; 4.10; 3.98 | 6.45; 6.95; 6.69 |

The second row belongs with the first. All new variants use `vrangeps` for limits, and flip signs by bits. Those of the last two rows also carry the four more operations and the early fetches of [local time steps](flood-local-steps.md), so they only break even.
We kept the two loops for their smaller need of registers. Without GCC's early scheduling they are up to 4% slower.

The stored water is now summed in vectors, and a hazard takes one division for four. Each had taken 6 to 7% of Malpasset. They were not timed apart. Whole commands with a chosen step, on one core of that Xeon, in turn:

| seconds | Merewether | Test 8A | Malpasset | Carlisle |
|---|---|---|---|---|
| 0.3.0 | 9.2, 9.7, 8.9 | 27.0, 28.0, 27.2 | 12.5, 11.8, 12.1 | 47.2, 47.2, 46.9 |
| now | 6.0, 6.1, 6.2 | 13.1, 12.8, 12.4 | 4.7, 4.3, 4.3 | 30.5, 30.4, 30.9 |

That is 1.93 times as fast as a geometric mean, where it had been 1.85. On a quiet AMD EPYC with only AVX2 it is 1.59, where a noisier measurement had given 1.4:

| seconds | Merewether | Test 8A | Malpasset | Carlisle |
|---|---|---|---|---|
| 0.3.0 | 9.1, 9.9, 9.7 | 25.6, 26.3, 26.3 | 11.6, 12.7, 11.9 | 46.9, 48.1, 48.1 |
| now | 6.6, 7.1, 6.4 | 14.3, 14.9, 14.8 | 5.6, 5.1, 5.2 | 45.5, 45.2, 43.0 |
| with three loops a face | 6.6, 6.8, 6.8 | 15.3, 15.2, 14.8 | 5.4, 5.1, 5.0 | 45.1, 45.2, 44.1 |

There Test 8A takes 11 ns a cell and step. Four ports at 3 GHz would allow 4, so that processor may be far from its roofline. We do not know why. We guessed at masked stores and its smaller first cache, and it is neither:

| ns a cell of `wet`, in skewed tiles | three runs |
|---|---|
| one loop for both faces, as it was | 8.88, 8.95, 8.76 |
| **now** | 8.96, 9.10, 9.02 |
| with no masked stores | 9.06, 9.20, 9.07 |
| in panels of 176 columns | 9.39, 9.51, 9.42 |
| with no early fetches, and both axes in one function | 8.79, 8.88, 8.88 |

`basin` went from 3.71, 3.76 and 3.72 to 3.50, 3.68 and 3.51.

The review of the step is cheap in these runs: 21 to 70 periods, whose copies take under 1%. Periods that are taken again cost more: 5.6, 9.4, 0.6 and 0.2% of the steps. The steps that stand use 94, 90, 86 and 95% of their limit.
Each period still ends in a barrier of the whole job. To lose that, the survey must travel while the next period runs, which the stencil cannot yet do.
