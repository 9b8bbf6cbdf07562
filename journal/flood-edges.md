# A forecast outside its steps

## The problem

On 448 one-core machines `coast` took its first step after 9.3 s, and the median machine spent 16 to 20 s outside the stencil. [Timelines](stencil-critical-path.md) of 112 such machines, with boxes of the same size, showed where:

| calm, 17,000 cells, no rasters, at `5563cb6f` | s on the critical path | CPU of the median machine, s | rounds that wait for all |
|---|---|---|---|
| until the plan: the control store starts | 1.4 | | |
| the workers start | 0.4 | | |
| read the scenario, and share its outline | 1.4 | 0.22 | 1 |
| load the box, check its gaps and rain, sound it and keep it | 2.2 | 0.28 | 1 |
| the first look at the feeds, the first tables, the rehearsal's samples and the first save | 0.7 | 0.02 | 3 |
| two censuses, and the move after the first | 1.5 | 0.15 | 4 |
| **until the first step** | **7.6** | | 9 |
| the last review, the digest and the boxes | 0.2 | 0.02 | 4 |
| swap the pieces of blocks, summarize them, and gather that | 2.2 | 0.12 | 1 |
| draw the map, write and publish | 0.9 | 0.01 | 7 |
| the agents end | 0.6 | | |
| **after the last step** | **4.0** | | 12 |

Besides, loading the strips of terrain that a moving cut gains took 14 s of the 85 on the critical path.

**The floor is about 3.1 s at the start and 1.3 s at the end.** That is the first two rows, the median machine's CPU and 40 ms for each round, and at the end also the map's 0.2 s and the agents' 0.6.
The rest is the slowest machine of each round. At the start that was the first keeper, by 0.8 and 1.1 s, whose core also runs etcd. In the second run it was a machine whose core was being stolen.

We had expected the gap checks, the sounding and the digest to matter. Together they are under 0.15 s. What cost was fresh memory: a machine with 0.3 million cells took 421 ms over its pieces, where one with 12.9 million took 83.

## What each change gains

The first three are CPU time and page faults for a box of 1,600 cells square in the terrain of 34,000, on a busy host, in single runs at two or three places.

| change | before | after |
|---|---|---|
| **Checked blocks that reach beyond a read are kept,** as floats where that is exact, within 64 MiB. 30 moves of all four sides by 9 cells | 719, 849, 889 ms | 71, 69, 201 ms |
| its price, in the first load | 9,300 faults | 13,300 |
| The C library keeps freed buffers of up to 16 MiB. The first load | 13,300 faults | 11,500 |
| A tile's finished blocks leave GDAL's cache, and the predictor is undone in vectors. The same | 11,500 faults; 204, 134 ms | 5,800; 168, 125 ms |
| A tile and its side files share one key in the control store. Keys of tiles at 34,000 cells, by count | 2,312 | 1,156 |
| Only the planes that the results read are swapped. Without rasters, and for rasters so far, by count | 8 | 3 and 4 |
| The relief is painted into pixels, and not into three doubles each, by count | 55 MB | 8 MB |
| The map's patches are no finer than its pixels. Bytes that reach rank 0 at 17,000 cells, by count | 27 MB | 16 MB |
| A spare reads the workers' libraries ahead, so a replacement's agent finds their digests, and its worker their pages | about 130 files read at the start | none |

All but the last two, which have not been timed, were in the second run on 112 machines. Its first step came after 7.7 s, so **the start gained nothing that shows.** The keeper's lag fell from 0.8 and 1.1 s to about 0.6 and 0.4 s, and another straggler took its place.
The longest load of the first move fell from 619 to 192 ms of CPU, and the longest summing up at the end from 1,085 to 423 ms. A replacement took 0.96, 1.28 and 2.84 s to start.

| option for thin strips | verdict |
|---|---|
| note which blocks have been checked, and then decode only the strip | A file that has changed since would be read unchecked. |
| narrower blocks | Saves hold their digests, and every agent hears of each. |
| keep finished heights, in the stencil | It would convert cells that nobody needs, and help no other reader, such as the gap checks. |
| **keep the checked blocks** | Chosen. The others were not built. |

## Frames in a shared folder

Such a frame ended the advance twice: to write its draft, and to show it. Each end threw away the steps that machines had run ahead, and each new advance began with two censuses.
`Mosaic` and `Drafts` now pass their phases as boundaries within a review's superstep. Their marks on disk go by the count of writes and not by loops, so replays needed nothing new.
A small forecast with 30 frames on six machines now has 24 or 25 advances where it had 63 or 64, and 771 rounds of the job where it had about 800. The host was too busy to time it: 5.9 and 22.2 s before, and 11.6 and 8.1 s after.

Machines still wait for each other at those boundaries, four to write and two to show, and do not step meanwhile. One phase at each later review would stop nobody, but a frame would then show several periods late.

## Rasters without a shared folder

At 16,000 cells, 112 machines took 48 s to bring 2.8 GB in 11,290 files to rank 0. That is 8% of a run of ten minutes. Rank 0's one core is the limit: each turn of 64 MiB took 0.45 s to arrive and 0.75 s to write, of which the worker's own CPU had 0.37 s.
Its disk would take 330 MB a second. So overlapping the turns, which we had planned, would gain little.
Rank 0 now writes the blocks from the packets, and no longer joins them in 64 MiB of fresh memory at each turn. That has not been timed.

`--exchange-every 500` cost nothing that shows: 15.1 s against 16.6 s for 15 million cells on six local machines, in one run each.

## Progress

The share done moved once in a superstep, which is planned for 4 s on two cores at 4 ns a cell, and so could take 24 s on one core at 12 ns. On 448 machines it stood for 5 to 8 s. It now moves after each exchange, and a worker reports it at once if its last report is half a second old.

## Not built

- **Fewer rounds.** Three at the start and four at the end could be merged, for about 0.4 s in all. Saves count loops, so the old ones would have to stay beside the new.
- **Keepers without cells.** They belong to pod 0, which has seats.
- **Rasters so far inside the advance.** No save could fall between their turns, so the logs would hold all their bytes. They take at most 4% of a run, and the stop is a small part of that.
- **Updates inside the advance.** Steps that have run ahead of one are wrong, and must be undone anyway.
- **A stronger compressor for the state,** which has two thirds of the bytes. The files must be the same on any cluster, and on one host compressing is the limit.
