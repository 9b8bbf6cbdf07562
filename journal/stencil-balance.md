# Moving a stencil's cuts

[Running ahead](stencil-running-ahead.md) has since replaced this design.

Sizes and machines are as in [stencil-tiling.md](stencil-tiling.md).

## The problem

With fixed cuts, the median machine of `quarter` waited for 30% of a run. A machine's time for a cell varies by 20% from leg to leg. Its
correlation is 0.74 after one leg of 0.6 s and still 0.45 after twenty, and a fast machine can become twice as slow from one leg to the next.
On `basin` the work is also where the water is, which the old plan guessed by rehearsing the flood on a small grid.

## The design

Each machine reports its speed, and how much of each 64th of its box is stepped. The reports spread by Bruck's all-gather, riding on the exchanges,
in two stages for up to 64 machines and three for up to 512. Every machine then computes the same bisection. A move is no separate act: the next box is
simply elsewhere, and the leg's manifests follow from that. Speeds enter as observed values, so a replay moves the same cuts.

| by itself | fixed cuts | moving |
|---|---|---|
| rings, `trial`, calm, unprotected: s a leg | 0.610 | 0.528 |
| split, `quarter`, `pauses`, unprotected: ms a step | 7.83 | 6.51 |

On a set of 12 machines that were more alike, in runs of 13 s, moving gained 4%.

## The controller

We replayed traces of 48 machines' speeds through a model of the legs and their dependencies. It gave 1.22 for the controller that had run,
where the machines had waited for 22% of the time. Figures are the time over that with perfect pooling.

| | `quarter` | `district` |
|---|---|---|
| fixed cuts | 1.47 | 2.13 |
| first controller: a blend of the last 0.7 s and 8 s, with a leg's time clipped to 1.4 times the expected | 1.22 | 1.35 |
| a census as often as its stages allow | 1.21 | 1.33 |
| that, in one stage from all to all | 1.21 | 1.35 |
| that, with no machine given over 1.1 times the median's work | 1.21 | 1.37 |
| that, with the lower of the recent and the lasting speed | 1.19 | 1.31 |
| **and no clipping, 0.2 s and 20 s (kept, with 0.25 s)** | 1.17 | 1.27 |
| the same with 8 s, and less work for a machine that is behind | 1.17 | 1.27 |
| the same with 8 s, and a census that nobody has to wait for (impossible) | 1.14 | 1.20 |

Wrong guesses:

- **Clipping** was meant to keep a pause from moving the cuts. But a paused machine is behind, and less work for a leg or two is what it needs. Clipping also hid
  real drops in speed for several legs.
- **An unbiased estimate** is not the best one. Too much work for one machine holds up all, while too little costs only its own share.
- **A rarer census,** every 1.2 s, was meant to spare distant machines each other's pauses. At `district` it took 2.28 ms a step where 0.4 s took 2.03.
- **Latency** looked like the cause of waits of over a second. Traces of each packet put its share at 0.02 s a leg. The waits were for a machine that had just slowed down.

Feedback on lateness gains 1%, and would need the clocks' offsets, so it was left out. What remains is noise that nothing can foresee, against a slack of one leg.

## Dry ground

A cell at rest counts as 1/32 of a moving one. It costs far less, but the weight bounds a machine's area to about nine times the mean on `basin`.

The axis of a cut was first the box's longer side. Along a river that gave boxes such as 199 by 7,333, which are all rim and have no slack. The range between the
20th and 80th percentile of the work still did so, since a wide dry box has a fifth of its weight in the dry part. The range from the 40th to the 60th follows the river.
A stencil's first advance opens with a few legs of no steps, which take the cuts to the water before anything is stepped unevenly.

Those first moves take boxes far away. A captain at first held the hull of its box and its next one, which on 48 machines passed for the cost of fresh memory.
On 192 the first move took 17 s, and `basin` lost to MPI: 6.14 ms a step against 5.34 over 10,000 steps (`56ebdc9`, seed 2702), although its last 30 legs took 2.4 ms a step. The hull
could be most of the grid. Since `a1479cb` a captain holds the two in turn. We ran that case again on those machines but did not keep its time.

## A replay cannot balance

A replay must move the cuts as the first run did. So a slow spare that takes over a fast machine's large box replays slowly: on 192 machines one crash cost 20.9 s,
of which 18 s went to replaying 12 s of work.

## The columns of the summary

For a stencil, `--summary` has a row for each machine: of over 16, the median and the five busiest. Workers that only lend their cores are left out,
and a replay counts like the first time.

| column | share of the run's wall time |
|---|---|
| `useful` | the kernel, on the machine's own cells |
| `twice` | the kernel, on cells that a neighbour steps too. Every cell is taken to cost the same |
| `idle` | stepping, less the CPU time that its threads got: cores without work, or taken by the agent, another program or a pause |
| `packing` | packing, handing over and unpacking halos |
| `planning` | planning supersteps, finding what rests, and making room for cells that move |
| `waiting` | for neighbours' halos |
| `saving`, `restoring` | the worker's part in them |
| `outside` | the program's other code and supersteps, such as its input and output |
| `rest` | start-up, shutdown, time as a spare or dead, and what a killed worker had not yet reported |

Beside them stand the agent's CPU time, the megabytes that it sent (halos and saves), and the CPU time
for each cell that was stepped.
