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

Single runs on a busy host show two larger costs:

- MPI steps whose ranks talk in turn take about twice as long, since pacing is deleted.
- A Python superstep with an inner loop reads all writeable data. Beside a constant GiB it takes 240 ms, from 20 µs.

Not measured: a forecast with a crash, and an open stencil's copy to its partner after each advance.
