# How a stencil is cut in space and time

Machines are two-core virtual AMD EPYC (Zen 5) guests with busy sibling threads, unless this says otherwise. `trial` is 4x64 on 12 of
them with 8,500 cells square, and `quarter` is 16x64 on 48 with 17,000. Both give a machine a box of about 2,450 cells square.

## The problem

At `b48aecc` the forecast used a fifth to a quarter of the cores' arithmetic, and MPI with a pod for each machine was up to 1.75
times as fast. Three things were in the design, not in its tuning:

- Each pod stepped a ring of 500 cells, which added 28 to 49%.
- Inside a pod, 64 thin strips swapped halos at every step. A swap's tail is 40 ms, or eight steps, so it could not be hidden.
- A user had to invent all of this again for each program.

## Who holds the cells

| option | verdict |
|---|---|
| Each of a machine's 21 workers has a block and a ring. The scheduler overlaps them | By arithmetic: blocks of 531 cells and legs of 32 steps step 12% twice and copy 2%. Fair time slices also end all blocks at once, which wastes the slack. Kept as `threads = false`, for Python |
| One worker for each core, the rest idle | No pooling between the cores, whose speeds differ within a second, and the tunnel takes its time from one of them |
| **One worker for each machine, with a thread for each core** | Chosen. Nothing is copied or stepped twice within a machine, and a thread that loses its core holds up one tile |

The other workers still pass every boundary. At 21 workers and legs of 0.7 s that is under 1% of a core each.

The captain's memory is private, and a save gets it through a `Keepsake`, already squeezed. So saves hold no second buffer, no
terrain and no margins, and a window can move without a change of layout. Neighbours change as cuts move, so declared transfers would
not do either. A swap is a closed round whose sources are given at each superstep, which the protocol already allowed.

## Rings against split tiling

Both were built. Rings are in `e629983` to `f16f0f9`, and `fd13e9a` removed them.

**Rings.** A machine holds its box and K more cells all round, steps the rim first, sends it, and steps the core while that travels.
The slack is about one leg, and 2K/N of the cells are stepped twice. So slack and waste rise together. There was also a second level,
with a deep ring for each pod and pod supersteps inside it.

**Split tiling** (`src/stencil/zones.hpp`). A machine steps the pyramid that its own box allows, and sends the staircase that this leaves in
its two buffers. One neighbour fills the whole gap, so the cut moves by K, and moves back in the next leg. The textbook form needs a third
phase for corners, and a fourth where cuts meet in a T. We let each machine step whatever lies under its next box and outside all
pyramids. That needs one exchange for any layout, and steps twice only a few K³ cells at each junction.

A prototype kernel on both, protected, under `pauses`, in turn on 12 machines:

| ms a step | rings | split | stepped twice: rings; split |
|---|---|---|---|
| `wet`, 8,500 cells | 7.52, 7.33 | 6.91, 6.75 | 5.4%; 0.2% |
| `wet`, 4,352 cells (`district`'s boxes) | 2.31 | 2.12 | 8.1%; 0.5% |
| `basin`, 8,500 cells | 3.44 | 3.30 | 10.4%; 1.9% |

Split tiling also leaves no ring in saves and needs no opening exchange. With waste gone there is no reason to give the pod a shorter
leg than the job: the slack that outlasts a pause also outlasts the network's tail. So the second level went. The price is that
`exchange_every` now applies to every machine, and that a pod's neighbours wait while it recovers.

Each leg also passes one empty superstep of the pod (`c8e6bba`). Without it a pod's superstep stayed at 0 in the status, and
`--save-every pod=N` never fired.

## The length of a leg

The slack is K(1 − 2.2 g) steps, where g is the sum of K/N over the axes that are cut. It peaks at K = N/9, so a machine can never sit out
more than about N/18 steps. That is 0.6 s at `quarter` and 0.1 s at `district`, where a pause of 0.2 s therefore still costs time.

| ms a step under `pauses` | | | |
|---|---|---|---|
| rings, `trial`, calm: K = 32; 85; 120 | 7.02 | 6.46 to 6.73 | 6.19 |
| split, `trial`: K = 100; 140; 170 | 6.62 | 6.75, 6.91 | 6.70 |
| split, `quarter`: K = 140; 200 | 6.74 | 6.59 | |
| split, `district`: K = 107; 150 | 2.28 | 2.16 | |

These are single runs, and the optimum is flat within their noise. The factors in `rhythm.cpp` are round guesses that land in that flat
part; they were not fitted. [Small boxes](stencil-on-one-host.md) get shorter legs. The leg follows from the geometry alone, because workers without cells must count the same supersteps.

[A second leg of slack](stencil-slack.md) was built later, and gained nothing.

## Tiles

The roofline is the kernel on one box of 32 by 511 cells in the cache: about 1.0 ns a cell and core. In place it takes 1.25 ns with no
network, and 1.3 to 1.4 with one. To split that up, tiles of one run took turns among variants, on 16 machines:

| | time |
|---|---|
| a tile's step as it comes | 1 |
| the same step again at once, so with nothing missing from the cache | 0.91 |
| with the next row fetched ahead (kept) | 0.98 |
| the same with `prefetchw`, or with the next column too | 0.99 |
| a tile's first step, from memory | 3.2 |

Ragged row ends add about 7% by count, since a tile moves by one column at each step. Tiles of 256 KiB, 512 KiB and 1 MB, and of 384 or 768
columns, gave 6.56 to 6.66 ms at `trial`: what a taller tile saves in new rows, it loses to its sibling's use of the cache. In three dimensions,
32 by 32 whole rows took 0.236 ns a cell where 512 KiB took 0.30.

### The row that a tile takes in

The table above hid a loss. The library fetched the next row in one burst of 175 lines, and a core stalls once a few dozen are in flight. To find the rest we timed tiles in turn in one
thread, on both cores of six machines. Figures are the time over the roofline's box, as the mean of the six.

| | |
|---|---|
| a box that stays, with water that has flowed for 200 steps and with the buffers swapped | 0.99 |
| the same in rows of 2,900 cells; in rows of 3,072 with no stagger between buffers | 1.01; 1.13 |
| 46 by 384, unaligned | 1.04 |
| that, moving back in columns only; in rows only; in both | 1.05; 1.16; 1.18 |
| **both, with the row and the column fetched a few lines with each row of the kernel** | 1.12 |
| that, as 24 by 512 (kept, as 28 by 512); 23 by 768; 12 by 1,024 | 1.13; 1.13; 1.21 |

Our guesses that zero flows flatter the roofline, and that strides or pages cost much, were wrong. In whole runs the burst had gained 0.5%, and the spread fetch gains 3 to 5%. Only a kernel can spread it, so it moved from the library into the
flood's kernel (`c14f0ca`), where the MPI peers have it too. Giving each thread a column of tiles to itself, so that the row comes from its own cache, gained 1.5% in legs that took turns on 12 machines.

## Fresh memory

We first moved a window that outgrew its frame into a new mapping. One host never showed the cost. On the real machines a fresh page takes
2 to 4 ms a MB, so each such move stalled a machine for 0.4 to 0.9 s, and its neighbours with it. The stall also made it look slow, which
moved the cuts again. Rows are now laid out anew within the same pages (`c2cb2cd`), and the longest such stall fell to about 0.3 s, with most under 0.1.
The same cost is why a first leg takes twice as long, and why `basin` needs 5 to 10 s to reach its cuts.

## Words in the code

The first worker of each seat, its **captain**, holds the seat's box in private memory, and steps it with a thread for each core. A save gets those
cells through a *keepsake*. A superstep is a **leg** of many steps, and its boundary is a **swap**: a closed round whose sources are named anew each
time, since the cuts move. [Stencils](../docs/stencil.md#how-it-runs) has the method.

## The method in brief

The grid is halved again and again, between pods first, so each machine has one compact box. A superstep takes many
steps. A machine first steps the rim of the pyramid that follows from its own cells, and sends it. It steps the
core while that travels, which is what lets it sit out a late message or a paused neighbour. Then it fills the gaps
between the pyramids. A job's first few supersteps are short, and fit the cuts to the machines. Only cells near corners are stepped twice. Within a machine, threads take tiles through
many steps while those are in the cache. The machines' speeds and work spread with the exchanges, as
[observed values](../docs/programming.md#observed-values), and the cuts follow them.
