# Within a pod, publish only what is read

**The problem.** Arrays are open by default, and every boundary compared, copied and hashed all that had changed, in case
somebody read it. `bench/kernels/compare` at `30fb359` had a default stencil at twice MPI's time, and random updates at 12
to 26 times. In the stencil's profile the kernel was 29% of the CPU time, and nobody read a cell.

All times here are from three workers on four cores of a 32-core host whose load average was 40 to 190. A spinning MPI
rank that loses its core can be 50 times as slow, so single runs mean little, and profiles guided the work.

## Options

| option | verdict |
|---|---|
| Keep tiles in the shared arena, and publish the buffer itself. | Not built. The arena has no huge pages here, cannot hold a 2 TB sparse tile, and `update` would change what readers see. |
| Let the agent read the worker's memory with `process_vm_readv`. | Not built. It needs the right to trace, and the simulator could not run it. |
| **The owner copies when asked.** | An open round is a barrier, so the last boundary's buffer is untouched until every reader is done with it. The owner answers at its next wait. |

The first reader waits for the owner's step. After that the owner reveals unasked for 4 rounds, and for four times as many
whenever it is asked again soon, up to 4,096. Only times depend on this. A tile that is changed in place is still copied
first, whether or not anybody reads it. Above the pod nothing changed: a replay of another pod may need any round, long after.

Publications now follow the writes, so a pod without halos needs no second round.

The first version offered a tile only at the end of the whole boundary. Simulator seed 1836 had a read wait for 1.3 s: the
reader was through a closed job boundary, and the owner still waited in it for a crashed pod. It now offers after each round of the pod.

## What each change gave

In ms a step on one machine, one run each, in the order made.

| change | `stencil 6000` | `stencil 600` | `updates 1000` | `updates 200000` |
|---|---|---|---|---|
| before | 66 | 0.95 | 1.85 | 146 |
| publishing on demand | 49 | 0.48 | 0.58 | 68 |
| scattered writes: a search without branches, one lookup for each owner, runs of cells landed with prefetching, dirty pages in a plain bitmap | | | 0.18 | 9 to 19 |
| `overwrite` of an open array no longer copies the tile, unless the loop may split. That was 22% of the CPU time | 22 to 35 | 0.28 to 0.74 | | |
| MPI, its best run of the day | 18 | 0.080 | 0.028 | 3.4 |

Spinning used to need 0.5 ms of work ([waiting.md](waiting.md)), and now 0.06 ms. Three runs each, without and with:
`stencil 600` on three machines took 0.76 to 1.06 and 0.47 to 0.56, and `updates 1000` on one 0.18 to 0.21 and 0.14 to 0.17.
The other two pairs overlapped. `box`'s empty boundaries were not timed again.

Reads gained nothing. A gather of 8 cells at `2x4` took 0.65 to 1.3 ms before and 0.60 to 1.4 after, and `hot` at `2x3` 4.6
to 7.7 and 4.4 to 6.8. An add of 8 went from 0.60 to 0.75 down to 0.28 to 0.35. The transpose changes both arrays in place, so it
still pays for two copies. What is left in short steps is the open round, which passes through the agent.

[bench/README.md](../bench/README.md#small-kernels) has the whole comparison from the calmest sitting. In the one before it, under a
load of 100 to 150, Polder took up to 2.4 times as long as there, and MPI up to 140 times.

A wrong first result: the sparse product seemed twice as fast as MPI's. The compiler had vectorised the shared inner loop
badly in one program. The loops are no longer inlined.

## Memory

Peak MiB of a machine, by `bench/machine-memory`.

| program | state | before | after | by |
|---|---|---|---|---|
| reads 100 bands of 8 MiB through one buffer | none | 784 | 35 | The journal keeps how to read a large box again, and does so only if a loop may follow. |
| adds boxes of 4 KiB within its pod, at `2x8` | 8 | 182 to 260 | 96 to 134 | A line is asked for once logged publications pass the state. It saved 158 times and not 48 to 60, in about the same time. |
| rewrites an open array, reads and adds, at `2x3` | 15 | 598 to 628 | 169 to 194 | the same |
| the same | 76 | 1,165 to 1,268 | 1,089 to 1,165 | Publishing on demand. Its log was already pressed by the budget. |

So five times the state is still missed by such an array. It has two buffers, two versions for its pod, and three or four
for the job, which the partner has too. Fewer would mean holding the job back for each line,
[as it now is](open-array-memory.md). Dense tiles are now [read in place](windows.md).
