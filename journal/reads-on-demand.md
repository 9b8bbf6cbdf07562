# What an open array must cost

## The problem

Heat on an open array took 6.5 times as long as on a closed one if nobody read it, and 8 to 10 times with 100 reads and adds a worker. The aim was 1.2 and 2.
A [stencil's field](fields-as-arrays.md) cost only what was read, but its reads waited through a recovery of its owner, against promise 4.

## Both aims cannot be met

Promise 4 lets a worker pass a boundary, and then read any cell while its owner's machine is dead. Which cell is not known before the crash. So every changed cell must have left that machine before the boundary passes,
or be computed again, which is the recovery. The cost is therefore the changed bytes at each boundary, read or not, unless it is known that no read can come.

For 64 MiB on three cores the cipher and the sockets alone take about 27 ms, by their rates in [round-path.md](round-path.md). That is over twice a step of the heat equation.

## Options

| option | verdict |
|---|---|
| Publish from the first read on | The first read may meet a crash, and a program that reads at all pays in full. Not built. |
| Publish fields at every boundary, as arrays | Exact, and it would delete the owner's answers. It was written but never run: each advance of ten steps would cost the copy above, also in Python programs that never read. |
| Close stencils by default | Exact and free, but then a field is not an array unless the program says so. Not built. |
| **Publish nothing of a kind that no call reads** | Exact. In C++ each instantiation of `get` sets a bit before `main`. It does nothing for C and Python, or for a program that chooses at run time. A plug-in gets an error with its remedy. |
| **The owner answers, and publishes once that is cheap beside the superstep** | A crash before that copy holds readers at their read, where an array would have held them at the boundary. Fields do this. An array may choose it, and the default keeps the promise to the letter. |

A field is published with its round while that takes at most 4 MB a second, so small fields and long advances are covered from the boundary on.
That choice follows a clock, and a replay may choose otherwise. It is safe because readers observe what they get.

A late publication is made when the worker next waits or opens a loop. So a superstep that only computes for a long time is neither read nor copied meanwhile.

A tile answers from the same kind of undo log that serves a `break`. After `overwrite` the old values are simply the other buffer.

## Times

`bench-heat` on 4,096² floats at `2x3`, on six protected machines that shared three cores of a busy host. Milliseconds a step, from runs in turn. An array takes one superstep of the job for each step,
where the earlier figures had two. Forms that do the same had the same digest.

| | | | | over the closed form |
|---|---|---|---|---|
| closed array | 5.85 | 6.15 | 6.71 | |
| default array, in a copy of the program with no `gather` | 6.70 | 7.35 | 7.94 | 1.15 to 1.20 |
| default array, unread at run time; with 100 reads and adds | 66.7; 87.9 | | | 11; 15 |
| open on demand, unread | 6.64 | 6.46 | 7.87 | 1.05 to 1.17 |
| open on demand, with 100 reads and adds | 13.70 | 14.05 | 14.80 | 2.2 to 2.3 |
| later, with the quicker halos: closed | 5.53 | 5.46 | 5.14 | |
| the same: on demand, unread | 6.45 | 5.64 | 5.81 | 1.03 to 1.17 |
| the same: on demand, with 100 reads and adds | 10.86 | 11.40 | 10.59 | 1.96 to 2.09 |
| closed stencil, in one advance | 3.83 | 3.91 | 4.23 | |
| open stencil with 100 reads and adds in every tenth step, never published | 5.13 | 5.33 | 5.85 | 1.34 to 1.38 |
| the same, published when cheap | 5.43 | 5.75 | 6.00 | 1.42 to 1.47 |

## What went wrong first

- **Windows made the kernel slow.** With one read in a pod, a step with two boundaries took 38 ms in place of 11. The tile had moved to shared memory, which had no huge pages on this host, and the kernel's own time doubled.
  So pod-mates now also ask the owner for the cells of such an array, which alone gave 23 ms. Default arrays still use windows.
- **Halos at a tile's side** entered the undo log row by row, and each row was a cache miss. Leaving them out and fetching ahead were measured together: the "quicker halos" above.
- **Publishing 16 MB a second, and 32 MiB at once,** took the stencil from 5.35 to 7.41 ms in a run of 300 steps. A mirrored byte cost about three times what we had guessed.
- **Late copies never arrived.** The partner's check of letters refused their level. The simulator showed it as a halt for a stuck link, in 6 of 200 schedules.

A quarter of the default array's time goes to squeezing and expanding its copies. That pays on a slow link and not on loopback, and was left as it is.

## An owner's `get` during `update`

It sees each change at once, where another worker's sees the last boundary. So a program that updates and then reads by index can depend on the shape.
We built the other rule too: the owner reads through the undo log, by an index of its pages. The worker's tests passed, and a fifth of the simulator's schedules failed, since its interpreter states the present rule.
It would also bring back the copy that `for_each` saves an open array. The present rule stays, because 0.3.0 documented it, and a change would alter such programs' results without a word.

## Later

Both choices broke a promise, and were given up. Fields are [published with their boundary](bugs/read-of-a-crashed-pods-field-stops-another-pods-local-supersteps.md), and
[an owner reads the last boundary's values](bugs/owners-get-sees-an-update-so-the-result-depends-on-the-shape.md).
