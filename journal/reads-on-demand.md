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
