# The flood model on the stencil library

The model had its own strips, seams, batches, wet map, cuts and rehearsal ([flood-kernel.md](flood-kernel.md),
[flood-wavefront.md](flood-wavefront.md), [flood-slack.md](flood-slack.md), [flood-plan.md](flood-plan.md),
[flood-rehearsal.md](flood-rehearsal.md)). `f7e1a6b` removed them. What is left steps a box from an old copy to a new one, holds no
cells, and is shared with the MPI peers. No digest changed.

## The kernel

One pass over a box: each vector hands its last east face to the next in a register, and each row hands its south faces
to the next in a line on the stack. Vectors are aligned, and the two at a row's ends store under a mask.

The host was a Zen 5 with busy sibling threads, on which one loop took from 1.0 to 1.6 ns a cell within minutes. So variants took
turns in one thread, on a box of 46 by 384 wet cells in cache, and only figures in one table compare.

| median ns a cell | AVX-512 | AVX2 |
|---|---|---|
| the roofline: 80 independent vector operations, as many as the loop has | 0.61 | |
| the plain loop | 1.05 | 2.05 |
| **the next vector's roots and quotients begun before this one is finished** | **0.99** | |
| three such stages in flight | 0.98 | 1.74 |
| two loops over a row; three loops | 1.07; 1.26 | three: 1.92 |

A third stage gains too little with AVX-512 for the special cases that it needs on short rows. In whole runs of `wet` at 1,700
cells, 32 turns each, two stages took 0.92 of the plain loop's CPU time (0.94 with the next vector begun last).
Against those 0.94: fetching ahead 0.96, tiles of 256 KiB 1.03, and tiles twice as wide 0.94. The kernel is 93% of such a run.

Carrying the rows' pointers along, rather than working them out for each row, gave 0.98 in 64 turns and again in 96, where a copy of the
same program gave 1.00. Fetching each next row's first two vectors, and keeping the two stages going from one row into the next,
each gave that gain back.

Testing each vector for dry faces halves the time of a dry box, and cost a wet one 3%. So nine samples of a box choose
between two loops. Storing every peak without first testing it gained nothing on Test 4 and lost 5% on Merewether.
Peaks are 9 to 13% of those runs.

## What moving boxes changed

- **Nobody has a fixed share of the results.** Each worker lists what it has counted, by report, in exact integers, and the
  lists are added later ([daily-cycle.md](daily-cycle.md)).
- **Forcing has no tables for each row.** It meets each source's bounds with the box. All masks of held levels are one constant
  field, which names the last level that has the cell.
- **The survey for the time step needs the cells around each one,** which only a kernel has. So a period ends with one more
  pass that copies the water and looks at it. Looking at the last step's input would be free, but would have changed the bits.
- **Frames have fixed chunks,** and a draft remembers the box that wrote it. Otherwise a replay would leave drafts that nobody moves.
