# What the fixes since 0.4.0 cost

`f3d51cc9` and the new code ran in turn, three times each, on an idle host with 32 cores of an AMD EPYC. The new code had the fixes to saves, stencils, the flood's kernel and MPI's files,
but not yet those to written files and hung workers.

| command, after `polder run` | 0.4.0 | new |
|---|---|---|
| `--shape 2x3 --local 6 -- polder-flood --synthetic wet --cells 4000 --steps 2000` | 52.1, 66.6, 55.1 s | 57.5, 55.1, 51.7 s |
| `--shape 3 --local 3 -- ./files 500 shared`, from `tests/mpi/programs/files.c` | 22.8, 24.3 s | 27.6, 27.8, 26.9 s |

The forecast's digests were equal, and its times differ by less than their spread. The MPI program, which does little but change files, is 17% slower.
Another tenant of the host held up the release's second round, so that its MPI run was cut off.

With those fixes too, as `--shape 2x3 --local 6`:

| program | 0.4.0 | new |
|---|---|---|
| the same forecast, with `--cells 2000 --steps 600` | 4.8, 5.1, 5.6 s | 5.1, 5.1, 5.2 s |
| Python, in which each rank writes a new file in each of 500 supersteps | 1.8, 1.7, 1.9 s | 2.6, 2.6, 2.4 s |

At `2ffe3b8e`, with the fixes to inputs, open streams and kept variables, in the same way. All digests were equal.

| program | 0.4.0 | new |
|---|---|---|
| the forecast with `--cells 3000 --steps 1000` and a spare | 16.1, 17.5, 16.8 s | 17.6, 16.4, 17.9 s |
| the same, with a machine killed after 7 s | 16.4, 22.1, 17.2 s | 18.1, 18.6, 19.8 s |
| Python, with 10,000 empty supersteps | 6.4, 6.5, 6.3 s | 7.0, 6.8, 7.2 s |
| Python, in which each rank replaces one file and appends to another in each of 500 supersteps | 2.1, 2.2, 2.2 s | 3.3, 3.3, 3.3 s |
| the MPI program, with 150 rounds | 8.5, 8.7, 9.0 s | 9.5, 9.1, 9.7 s |

The forecast's medians are 5% longer when calm and 8% with the crash, but the ranges overlap.

At `8b22dc64`, with the fixes to culverts, logs and reads of inputs, in the same way and with a spare. The made-up forecast's digests were equal.

| program | 0.4.0 | new |
|---|---|---|
| the forecast with `--cells 3000 --steps 1000` | 16.0, 16.4, 15.8 s | 15.7, 16.3, 15.7 s |
| the same, with a machine killed after 5 s | 20.1, 20.1, 20.3 s | 16.4, 19.6, 19.9 s |
| `examples/storm-surge` on cells of 50 m | 5.8, 5.8, 6.2 s | 6.7, 6.3, 6.2 s |
| Python, with 5,000 empty supersteps | 3.9, 3.7, 3.7 s | 4.0, 3.9, 3.7 s |
| the same, with a flushed line in an open log in each | 3.7, 3.8, 4.1 s | 5.4, 5.2, 4.9 s |
| Python, with two files in each of 500 supersteps | 1.9, 2.1, 1.9 s | 3.6, 3.4, 3.0 s |
| the MPI program, with 150 rounds | 7.5, 9.2, 8.7 s | 9.1, 9.0, 8.7 s |

The made-up forecast is no slower, and the surge's median is 9% longer.

Some fixes cost availability:

- A stencil's whole pod also rolls back after a worker has made a folder or started a program, or to load a constant from pod-mates.
- A program's own crash fails the job one rollback later, since a third machine decides.
- An MPI rank that has moved away from its large files fails the job at its next script.
- A rated edge with low land behind a bank, and an upgraded job that empties a file before its loops, are refused until the user settles them.

Single runs on a busy host show larger costs:

- A small `write` that appends or overwrites waits for the agent. It takes about 45 µs, from 1 to 3.
- MPI steps whose ranks talk in turn take about twice as long, since pacing is deleted.
- 600,000 flushed lines of an MPI program take 8 s, from 4. A hundred commands that append to a log of 70 MB take 24 s, from 7.
- A Python superstep with an inner loop looks at all writeable data. Beside 100,000 dicts that takes 110 ms. Beside a constant GiB it takes 45 µs, from 20, but 240 ms without Linux 6.7 and `userfaultfd`.

Not measured: an open stencil's copy to its partner after each advance, the notes on Zarr writes, and the nodes of an open edge with inflows.
