# Exact pod edges, and what the ring costs

Pods exchange every K = 500 steps, but water crosses one cell a step. An early trial that froze a
thin edge between exchanges lost 20% of the water. So each pod also steps its own copy of a ring K
cells wide, and the result has the bits of one undivided run.

A whole ring would add 64% to 4 square pods on 3,584 cells square, and 113% to an inner pod of 16 on
8,704. Only the part that can still reach the pod's own cells matters, and that shrinks by a cell
at each step, which halves the cost.

## The shape of a pod

Workers hold strips of rows and meet at every step. Strips in a ring to the north or south fall idle
as it shrinks, and the step is no shorter for it. A ring to the east or west is shared by all
strips. So square pods do the least work, but do not finish first.

| choice | for | against |
|---|---|---|
| square pods | least work: +30% for 4 pods on 3,584 | its busiest strips make that about +79% |
| pods as columns | every strip is equal at every step: +42% | about +86% for 16 pods on 8,704 |
| three blocks a worker, with the north and south rings cut by columns | balanced, and least work | thousands of 12-byte halo rows at each step; not built |
| **any number of columns, by an estimate of the epoch** | never worse than the first two by that estimate | a millisecond to plan for 24 workers, 50 ms for 4,096 |

The estimate takes each step as the mean of the average strip and the longest, because workers
share cores and memory. These are the plans that it picks, as work relative to an undivided run.
They are counts of cells, weighted by expected wetness, and not times.

| terrain | cells | shape | K | columns of pods | all work | longest strips |
|---|---|---|---|---|---|---|
| `wet` | 3,584 | 4x6 | 500 | 4 | 1.42 | 1.42 |
| `wet` | 3,584 | 4x6 | 50 | 4 | 1.04 | 1.04 |
| `wet` | 8,704 | 16x12 | 500 | 8 | 1.49 | 1.94 |
| `wet` | 8,704 | 16x12 | 50 | 8 | 1.05 | 1.10 |
| `wet` | 34,000 | 64x64 | 500 | 16 | 1.28 | 1.80 |
| `basin` | 3,584 | 4x6 | 500 | 4 | 1.54 | 2.21 |
| `basin` | 8,704 | 16x12 | 500 | 8 | 1.99 | 3.61 |

`basin` fares worse because equal wet work makes the wet pods small, and their rings are wet too.
At these sizes a shorter interval saves far more than any choice of shape. Columns of different numbers
of pods came later: see [flood-plan.md](flood-plan.md).
