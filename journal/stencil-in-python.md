# The stencil in Python, and a kernel as a formula

All figures are nanoseconds of CPU time for a cell of `heat3d`, on AMD EPYC cores of a host with a load average
of 50 to 70 on 32 cores. Single runs there differ by up to a factor of two.

## Threads or workers

A C++ machine has one worker that holds cells, and threads. NumPy drops the interpreter lock inside its loops, so
threads might have served Python too. Two cores, 256^3, 100 steps, three runs:

| | wall, s | a cell |
|---|---|---|
| two workers that each hold cells | 3.9, 3.6, 4.6 | 2.9, 3.0, 2.9 |
| one worker with two threads | 5.5, 5.4, 6.7 | 3.7, 3.7, 3.5 |

So threads are off in Python. Part of the wall time's gap is the set-up and the digest, which one worker then does alone.
The option stays for compiled kernels that run without the lock, which were not measured.

## Page faults took most of the time

With tiles of 2 MiB, 384^3 took 10.3 to 11.3 a cell, no better than NumPy on the whole array. The guess was the cost of
the calls. `time` showed 7.2 s of system time against 2.3 s of the user's: each temporary of about 1 MiB was given back
to the kernel, and faulted in again. With `malloc`'s two thresholds raised, the same run took 1.8 s in place of 9.5,
and a cell takes 2.9 to 3.9. The binding sets them, since a user would not find this.

## Views

A stencil's memory is unmapped when its cells move, so a stale view would crash where one of an array only lies. The check of
[python-views-and-loops.md](python-views-and-loops.md) therefore runs after each callback, and before `revert`. A constant's
loader returns its values, which needs no view at all.

## `set` in place of a row loop

The first C++ kernel called a function for each row, which the compiler vectorised with an unaligned body and a remainder.
`Slice::set` fills a cache line at a time, through a local array that nothing can alias. It overlaps the first and
last line with their neighbours, which is harmless because a kernel never reads what it writes.

| the same box again and again, best of 7 | row loop | `set` |
|---|---|---|
| 13 x 13 x 341 | 0.206 | 0.162 |
| 13 x 13 x 123 | 0.212 | 0.179 |
| 40 x 40 x 341 | 0.230 | 0.189 |

In a whole run it gained less, and the tiles mattered as much. One core, 48 steps, best of 4:

| | 448^3 | 300^3 |
|---|---|---|
| row loop, tiles of 512 KiB and at most 384 columns | 0.342 | 0.286 |
| `set`, the same tiles | 0.296 | 0.255 |
| `set`, 32 x 4 whole rows | 0.337 | 0.381 |
| `set`, 16 x 16 whole rows | 0.243 | 0.242 |
| `set`, 32 x 32 whole rows | 0.236 | 0.228 |
