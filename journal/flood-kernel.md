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
