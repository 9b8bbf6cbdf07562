# MPI peers that an expert would write

## The problem

The flood peers shared `polder-flood`'s stepper, which worked in place on strips of rows, and its planner. Both went when the model moved to
the stencil library, whose kernel steps a box from one buffer into another. On that kernel a plain loop over steps passes over memory
twice as slowly as it could run in cache. A peer that got slower in this way would have given Polder a lead that it had not earned.

## The design

One driver serves the floods and `heat3d`. Each rank has a block from recursive bisection and a ring as deep as the steps between exchanges.
It takes those steps on skewed tiles, first in the interior while the ring travels, and then in the rim. The old peer exchanged halos within a
pod at every step, which rules out tiles deep in time. Its best setting was a pod for each machine anyway, so a pod now only keeps its ranks'
blocks together.

Dry ground is skipped in chunks of 4 by 16 cells. A chunk that has been wet is stepped ever after, with the chunks around it, and only those
are looked at after a step. Marks that are never cleared are right in any order of tiles, and keep skipped cells equal in both buffers.
One map for all the steps of an exchange would have been simpler, but adds 32 cells to each bank of a river that is about 480 wide at `box`.

## Old against new

Four ranks as two machines on four cores, 3,400 cells square, 320 steps, Open MPI. The old peer is `cca1aed`, which has the same arithmetic, and
the new one is `e49f0a3`. All digests agreed. **The host had three times as many runnable processes as cores,** and single runs differ by a
factor of two, so these show only large differences. Nothing here has a slow network, which is what the overlap is for.

    polder-bench local --rounds 9 nested,$JOB,{build=OLD,exchange=32,--no-overlap} flat,$JOB,{build=OLD,seed=1}

| ms a step: median of nine; worst | `wet` | `basin` |
|---|---|---|
| old `nested` | 5.5; 8.6 | 4.5; 6.3 |
| new `nested` | 5.1; 7.0 | 2.6; 5.1 |
| the same, `--no-overlap` | 5.9; 8.2 | 2.8; 3.3 |
| old `flat` | 6.6; 7.9 | 4.3; 7.7 |
| new `flat` | 9.2; 11.5 | 5.5; 6.3 |

Five rounds of 640 steps, a little earlier, put `nested` level on `wet`: 4.9 ms for the old one, and 5.4 and 4.5 with and without overlap. There the
old peer was no faster with an exchange every 16 steps, with a pod for each rank, or as one pod. By one rank's CPU time, which is steadier, the new
peer took 0.89 to 0.91 of the old one's in four pairs. Tiles from 24 by 512 to 64 by 1,024 were within 3% of 32 by 512.

## Flat MPI

It exchanges at every step, so nothing stays in cache, and **on one host it is slower than it was.**

| on `wet` | against the old peer |
|---|---|
| two buffers, with overlap, on a stand-in for the box kernel | twice the time |
| in place: bands of 8 rows go to a scratch buffer and are copied back | 1.8 times the CPU time; bands of 2, 4 and 16 rows were the same |
| the same, with a kernel that fetches the next row ahead | 1.15 times the CPU time, which is about the cost of the copy |

Our guess had been that the second buffer's traffic was the whole loss. But most of it was waiting for memory: the box kernel had dropped the
old one's prefetches. They cost 6.5% in cache (median of 80 pairs), and changed skewed tiles by 1% or less, so the caller chooses. Cutting bands
into panels of 512 columns, to skip the dry ground between river and sea, made `wet` slower, and runs of chunks replaced it.

In return, a flat rank now sends one cell's depth around a block, where it sent three rows of the whole grid. With 96 ranks that is about a sixth
of the bytes. We have not compared the two on real machines, where the network took most of flat MPI's step.

## `heat3d`

Four ranks on 560 cells cubed, in single runs: 29 ms a step with an exchange at every step, 22 with one every 2, and 20 to 21 with one every
4 to 16, against a roofline of 9.2. Tiles of one plane took 30. The busy host hid any difference among the other tiles, from 8x8x1024 to 16x16x128.
