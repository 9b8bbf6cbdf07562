# A stencil's fields are global arrays

**The problem.** Heat on 4,096² floats took 1.1 ms a step as a stencil, which no `get` or `put` could reach. As an array with 100 scattered reads and adds a worker it took 58 ms.
A stencil that was copied to an array and back every ten steps took 15 ms. Gauges, pumps and particles all need a few of a stencil's cells by index.

## Who keeps what a replay will read

A pod that rolls back reads again, long after the owner has moved on. Only the last option was built.

| option | verdict |
|---|---|
| Publish the field after each advance, as an array does | It copies, hashes and mirrors the whole field for a few hundred cells. |
| Publish it only once somebody asks | Nothing for a program that never reads, and the same cost for one that does. |
| The owner logs each answer | The log is lost with the owner's machine, and its replay is not asked again. So it needs a second copy, a place in saves and rules for trimming. |
| Each read is a round of the whole job | Rounds are logged already. But one `get` would stop every worker twice. |
| **The reader observes the value** | [Observed values](observed-values.md) already have their second copy before anything that rests on them leaves the machine. The owner answers from its own memory and keeps nothing. |

It rests on one invariant: an owner has the values of a boundary until it passes the next open round of the job. A reader whose value is not yet on two machines has not sent that round.
So a read that must be made again still finds its cells, in the owner or in the owner's replay. Three things keep the invariant:

- With an open stencil, every boundary of the job outside an advance is open.
- An advance starts with such a boundary, since a program may read just before it. It ends with one too, which announces the boxes that have moved.
- A change through `own()` first copies the field's box. A pod's save within that superstep holds the copy.

A worker that reaches the end of `main` destroys its stencil before its job, while another may still read. So the worker keeps a stencil alive until the next boundary.

**A wrong first version** let those values into the [cause log](causes-on-disk.md) too, which agents copy on their loops. One worker that read 64 MiB and printed its sum got a machine evicted,
and six halted the job. A read is no cause: in a resume no owner is ahead of a pod that observes, so it can be made again. Such values are now marked as derived, and stay with the seat and its partner.

## Writes

A write waits with its writer, by global index. One flag in the tally tells whether anybody wrote, and only then does a further round deliver. Holders apply writes by rank and in program order,
with no inner level first, so the cuts cannot change a result.

## Times

`bench-heat` at `2x3` on six protected machines, which shared three cores of a busy host. Milliseconds a step, in three runs of each, in turn.

| | | | |
|---|---|---|---|
| 4,096², closed, in one advance of 300 steps | 3.75 | 3.45 | 3.20 |
| open, with 100 reads and adds a worker after every ten steps | 5.98 | 6.06 | 5.84 |
| 256², closed, with an advance for each step | 1.86 | 1.54 | 1.63 |
| the same, open | 4.26 | 3.54 | 3.12 |

The second row is 1.6 to 1.8 times the first, and has the digest of the same program on an array. Nearly all of that comes from the short advances: in one run each, ten steps at a time took 6.10 ms closed,
6.11 ms open and unread, and 6.22 ms with the reads and adds. The last two rows are the worst case for the barriers.

## What it costs

- Two barriers for each advance, also if nobody reads. Nothing tells a worker whether others will. The flood does not, so it declares its stencil closed.
- The second barrier gathers 56 bytes from each holder whose box has moved, to every worker.
- A read waited until the owner next waited, and through a recovery of the owner's pod. Fields are now [also published](reads-on-demand.md), when that is cheap.
- What is read stays in the reader's log of observed values until a job save. So whole fields belong in Zarr or `own()`.
- A job that 0.3.0 began keeps its rounds, by which it numbers its printed lines. Its stencils stay closed.

