# A user's own model on default arrays

## The problem

The brief's user writes a model on one array by global index. Pods step every few milliseconds, and exchange every 500 steps. `bench/programs/relax.cpp` is that program:
each step relaxes a band of rows, trades halos, and reads and adds to four hot cells. `bench/mpi/relax.cpp` is the same by hand, with the same digest.

On a busy Xeon, at `2x3` on six protected machines of one core, in ms a step:

| | 13 MiB a worker, all stepped | 128 MiB, a moving 5% |
|---|---|---|
| Open MPI; MPICH | 2.9 to 3.6; 2.9 to 3.8 | 2.0 to 2.1 |
| Polder | 11.9 to 12.0 | 10.6 to 11.1 |
| memory over state: MPI with checkpoints; Polder | 4.4; 11 | 3.1; 8.0 |

A step made 9 sends and took 4 hops, against MPI's 4 and 2. In a pod of 64 machines the busiest agent made 100 sends and took 4.6 ms.

## What was built

**Large buffers are staggered.** One read by a pod-mate moves a tile into a [window](windows.md), whose two buffers lay a multiple of 2 MiB apart. The user's own loop then ran four times slower on the Xeon.
Each buffer of 1 MiB or more now begins 37 pages further on, in windows and in private memory. The prototype took 11.9 ms to 5.0 to 5.7 there. The EPYC below shows nothing.

**An array that no call reads is not offered to pod-mates,** so `update` copies nothing, as the manual had said. A plug-in's read now needs `allow_reads` within a pod too.

**A few small writes travel in the tally.** Every member of a pod gets the round's tally anyway, through the barrier's tree. So the owner of a hot cell hears from no more machines than any other.
If no halo shows those cells, the boundary needs no second round. A worker sends all its writes that way or none, so they land in the old order, and the choice depends only on what the program did.
The number of rounds is therefore the same in a replay. A worker's share is 16 KiB over the pod's size, and at most 1 KiB.

**Cells that are read again are pushed.** A reader that repeats a read names the cell in the tally. Its owner then puts the value into each tally for 128 rounds, and readers renew the wish every 64.
The owner cannot know the value after this round's adds without a second round. But the reader has those adds too, so it applies them itself, as the MPI program does.

| way to keep a pushed value right | verdict |
|---|---|
| The pod agrees on a set of hot cells, and saves it | Not built. It changes the saves, and every rollback, relayout and upgrade must keep the sets equal. |
| Owners push in a second round, as for ghosts | Not built. It keeps the round that costs most. |
| **A value counts for one round, and only if the tally shows all of that round's writes** | Chosen. Nothing is saved. After a rollback, a large write, a transfer or a split boundary, the read just goes to the owner. |

**Other pods' cells are kept** by a small `gather` until their boundary, as `get` already did.

## Each change's gain

A quiet 32-core AMD EPYC, `2x3` on six protected machines of one core, over loopback. The peer is MPICH over TCP. These are mean ms a step of three runs in turn, with job boundaries, and all digests agreed. `default-arrays-trials.patch` has the switches.

    bench/polder-bench local {polder,nested},tiny,relax,none,mpi=mpich,steps=1500,--rows=1500,--columns=1111

| | 1,500 by 1,111, all stepped | 10 by 1,111 | 12,000 by 1,400, a band of 600 |
|---|---|---|---|
| MPICH | 2.97, 3.99, 3.13 | 0.058, 0.063, 0.045 | 1.53, 1.32, 1.25 |
| before | 5.15, 4.93, 5.15 | 1.21, 1.08, 1.28 | 8.63, 7.90, 7.52 |
| **after** | **3.63, 4.35, 3.22** | **0.31, 0.30, 0.31** | **6.92, 5.59, 6.06** |
| without the stagger | 3.44, 4.66, 4.18 | | 5.63, 7.77, 5.53 |
| without writes in the tally | 5.03, 4.68, 4.23 | 0.55, 0.53, 0.53 | |
| without pushes | 4.91, 5.11, 5.10 | 0.70, 0.67, 0.69 | |
| without pushes and kept cells | 5.27, 4.75, 5.01 | 0.93, 0.84, 0.91 | |
| without all three | | 1.20, 1.09, 1.19 | |

With all cells stepped, Polder takes 1.03 to 1.22 times as long as MPI in the same round. The first and last columns are bound by memory, and vary by a quarter between runs.
A read costs more with real work than in an empty step, probably since the agent that must answer shares its core with a worker that computes.

## The moving band misses its aim

The aim was 1.75 times MPI. MPI steps the band in place, so it reads and writes it once. `overwrite` must show the old values in another buffer, and the right ones outside its box.
So a step copies the last band, compares the next in both buffers to find stray writes, and runs from one buffer into the other: about eight passes through memory against two.
A profile gave the kernel 22%, the comparison 20% and copies 18%.

The copy now comes before the comparison, and both go from the last row to the first, so each finds more in the cache. That came after the table above, and was timed only as one lone worker's user seconds on the busy Xeon.
A band of 600 rows took 1.51, 1.51 and 1.45 before, and 1.41, 1.45 and 1.33 after. One of 100 rows took 1.30, 1.32 and 1.31, and then 1.14, 1.16 and 1.11.

| option | ms a step | verdict |
|---|---|---|
| no search for stray writes, as a bound | 4.16, 4.50, 5.62 | Refused, and so is sampling it, which had taken 8.0 to 6.3 on the Xeon. |
| a compact scratch for the box, in place of the second tile | | Not built. A view may read outside its boxes. |
| write-protect the rest of the buffer | | Not built. It needs a handler of faults in the user's process, and splits huge pages. |
| map the same pages into both buffers outside the box | | Not built. It would end the copy, the comparison and the second tile, but needs that protection too, and some thousand changes of page tables a step. |

## The job boundary is as dear as it was

It stalls for 300 to 430 ms with 128 MiB a worker, or about 0.7 ms a step. Promise 4 needs every changed cell at the partner before the boundary passes, and in 500 steps all have changed.
Saves and publications already share their pieces, which travel by digest, and only if they have changed. One core that both sends and receives 128 MiB by TLS needs about 200 ms.

| option | the longest step, ms | verdict |
|---|---|---|
| as it is | 339, 327, 328 | |
| the partner keeps a publication squeezed | 426, 457, 394 | No gain, and a wide read would expand much in one turn of the agent. |
| no squeezing | 307, 435, 334 | No gain. |
| publish only the pages that were read | | A prototype took 6.3 ms a step to 5.4, and 8.0 states to 5.5. Refused: an unforeseen read would wait for a crashed owner. |

## Not measured

These changes were not timed with faults, on real machines or in a pod of 64.
The aim of 12 sends in such a pod cannot be met yet: the barrier's tree alone gives a seat at its top 31.
They free no memory. In one run with a band, machines of 128 MiB peaked at 1,029 to 1,062 MiB with their logs, or 8 states against an aim of five and the log.

## Tests

`tests/worker/drawn_reads.hpp` draws programs whose reads change from step to step, with views, small and large writes, split boundaries and relayouts, and has a serial model of them.
They run on threads from every save, and as real processes through crashes. They passed before these changes too, which checks the model.
A planted bug, which trusted pushed values despite other writes, failed them in one shape of three.

## A pushed cell that was not its owner's

Reader and owner each apply a round's writes. Reading the code found two ways in which they differed, and a test showed both: the sum of two NaNs kept another one in each place, and a rank with another rounding mode rounded its own way.
So a sum that is NaN is read from its owner, and a worker whose arithmetic is not the default neither pushes nor trusts a push.
