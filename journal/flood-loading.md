# Loading a forecast, and writing its results

## The problem

On 43 million real cells, 51 s of 96 passed before release 0.3.0 took its first step, on one core. Rain on the terrain's own grid tripled the time and the memory.
No benchmark showed either, since all used `--synthetic`.

## The workload

`bench/coast.py` makes a scenario of ordinary files from a seed. On machines with no shared folder, any machine may come to need any tile, since cuts move and spares take seats.

| option | verdict |
|---|---|
| each machine makes the tiles of its first box, with a margin | It fails at the first large move or replacement. |
| tiles are made on demand, by a GDAL driver or a hook in the model | 0.3.0 could not run it, and making them would count as loading. |
| **the land repeats after 8,192 cells, and further tiles are hard links** | Chosen. At 34,000 cells square it took 11 core-seconds and 106 MB. |

Up to 67 million cells nothing repeats. Beyond that, the page cache helps more than it would on real land.

## Result

One step of `coast`, with all its results and no frames, on four cores of an idle AMD EPYC. The seed had not been used before. Three runs each, old and new in turn, in seconds:

    bench/coast.py coast --seed 11 --duration 0.1 --frames 0    # and delete the line gauge_every

| cells | command | 0.3.0 | now | ns a cell, at the median | bytes a cell |
|---|---|---|---|---|---|
| 41 million | `polder run --shape 4` | 61.5, 53.5, 55.0 | 5.5, 4.6, 4.9 | 120, from 1,343 | 54, from 69 |
| 4.1 million | `polder-flood` alone | | 0.82, 0.72, 0.70 | 176 | 104 |
| 41 million | the same | | 2.8, 2.7, 2.5 | 66 | 54 |
| 410 million | the same | | 58.0, 19.8, 20.1 | 49 | 49 |

We do not know why the first run of 410 million took 58 s. It was the first to touch that much of a fresh machine's memory.

**A whole forecast misses its target of 5 times.** On the same cores, 90 s of `coast` with 41 million cells, seed 21 and four frames took 83.2, 81.6 and 83.4 s with 0.3.0, and now 30.1, 27.6 and 27.3 s.
That is 2.8 to 3.1 times, mostly from loading, so a longer forecast gains less. Local time steps cut 420 steps to 143, but each costs more. In a profile, `memcmp`, `memmove` and `memset` have 21% of the samples.

## What each change gained

**Most of the factor of 11 is not this entry's work.** By a profile, 0.3.0 spent 63% of this run searching the ground for gaps and crests, which the staggered scheme does not need.
These are single runs of 41 million cells and 30 steps, on three cores of a busy host:

| | wall, s | CPU, s |
|---|---|---|
| 0.3.0 | 81 | 71 |
| the staggered scheme, with results [packed in place](flood-gathering.md) and synced together | 13.6 | 13.6 |
| all threads, and the readers below | 7.2 | 16.3 |
| the same with four frames | 9.3, 9.9 | 18.5, 18.9 |
| a frame's chunks on all threads, with their syncs together | 8.3 | 18.4 |

In the last run, loading the ground took 0.7 s, each frame 0.25 s and the results 1.9 s. Most of the rest is the steps and their 30 reports.

| change | by itself |
|---|---|
| A VRT that only lays GeoTIFFs side by side is read from its tiles. GDAL composed it twice, for the values and for the mask | GDAL's own code fell from 1.4 s to under 0.1 s |
| The search for undeclared marks compares whole rows in vectors | from 0.15 s to under 0.07 s |
| A gauge or an inflow is checked by the worker that holds it, and a large mosaic's tiles are not listed | with gauges already moved, reading the scenario of 34,000 cells square fell from 0.94 s to 0.20 s, on every worker and at each restart |

Saves hold digests of the decoded values, so the short way must give GDAL's bits. GDAL also takes numbers *near* NODATA for it, by several rules. We copy none of them: a strip with such a number
goes the long way. A test compares both ways on 300 random mosaics.

Narrower strips would have weakened the search for marks, which compared cells only within a window. It now looks beyond the border where a suspect has no near neighbour inside.

## The limit

The libraries set it. For each cell of `coast`, libtiff's predictor takes 17 ns, inflating 12, deflating three GeoTIFFs 56, and Blosc 19. That is 104 ns of a core, or 26 ns on four,
against the 49 to 66 above. ISA-L might deflate faster. We did not try it, since it has other code for each kind of processor, and all machines must make the same bytes.

## Rain

The index of pixels had a run, a bounding box, a running total and a map's node for each pixel, about 300 bytes. Now a period is laid over tiles of 128 cells square when its time comes. A tile holds
one rate for each pixel in each band of like rows, and a dry tile holds nothing. Digests did not change.

| option | verdict |
|---|---|
| rates as floats | Half the bytes, but a grid would no longer give the bits of the same rain as a series. |
| a rate for each cell, whatever the grid | A radar that lies askew would cost as much as the finest grid. |
| runs of equal values | It would flatter `coast`, whose fine rain repeats its coarse rain, and help no real grid. |
| **runs of cells under one pixel** | Chosen. The others were not built. |

600 s of `coast` with 10.2 million cells and seed 12, as `--shape 4` on the same idle cores, before local time steps. Both have one digest:

| rain | s | MB |
|---|---|---|
| pixels of 1 km | 42.7, 45.4, 45.4 | 1,341 |
| on the terrain's grid | 46.9, 47.2, 46.4 | 1,432 to 1,451 |

With periods of only 90 steps, fine rain cost 1.12 times as much from classic netCDF, 1.21 from Zarr and 1.19 from compressed netCDF, in one run each on the busy host. With local time steps, 600 s of 4 million cells gave 1.00 and 1.12 times the time, and 1.04 times the memory, in two pairs of runs there.

Each grid is still decoded twice. The first time is the check that finds a hole in hour 29 before the first step, and 30 hours of fine grids fit no memory. The check could note which tiles are dry,
to skip them later. We reckoned that at 3% of a run, and a mistake in it would give each machine other rain.

## What went wrong

- The first tiles counted rain beside the box in the balance, although the depths were right: `add_rain` sums whole vectors. Our new test had aligned boxes. Two older ones caught it.
- A hot start opened its layers at their first use, with no lock, and crashed on 41 million cells. No test had seen it, as their grids were one thread's part. UDUNITS needed a lock too, which we found by reading.

## A hot start, and the first period

A hot start read its depths twice and its bed three times, in parts of half a chunk. It now fits the faces from memory in a second pass. One step of 41 million cells with all results went from 7.4 and 7.6 s to 5.1 and 5.0 s, with the same digest.

Only a review can begin local steps, so a deep sea first took 32 steps of a fifth the length. Its first period now has 4, which took `coast` from 654 steps to 633.

## What is left

[Starting on many machines](flood-start.md) has the later work.

- The first peaks and report of the initial water use one thread. A hot start reads the bed twice.
- Every worker that reads the scenario still reads a few foreign cells: four samples for the datum, one for each open edge and box, and a block for each `[[line]]`.
