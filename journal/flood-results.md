# Results are written by the workers that hold the cells

## The problem

Rank 0 fetched every cell, read the terrain again, and compressed and wrote six rasters. That took it 0.3 µs of
CPU a cell whatever the size of the job, on at most six threads.

## Options

| option | verdict |
|---|---|
| Only Zarr in parallel, and a VRT in place of each GeoTIFF | The manual promises `.tif` files that open anywhere. |
| A GeoTIFF for each worker, under a VRT | The same, and the files would depend on the shape. |
| Uncompressed tiles at fixed offsets | One pass, but a mostly dry grid grows many times larger. |
| Compressed tiles in slots of the worst size | The holes fill up when the file is copied. |
| `zarr::Mosaic`, whose pieces meet on disk | It needs a shared folder, so `--collect` would stop working. |
| Compress, share the sizes, then write | Chosen. Each worker holds its compressed bytes meanwhile, about 9 a wet cell. |

None of the others was built.

The grid is cut into square blocks of 256 to 2,048 cells, by its size alone. The rank that holds a block's middle
gets the rest from its neighbours, and packs one Zarr chunk and some TIFF tiles for each layer, and its patches of
the map. The sums of the sizes give each block its offset in each TIFF. GDAL writes a header with no tiles, and rank 0
fills in its index. Blocks begin at multiples of 4 KiB, so that no two hosts share a page. Nothing in this depends
on who holds what, so the files have the same bytes for every shape.

Rank 0 makes a hidden folder with a random name, and the others look for it. If one cannot see it, they still compress,
and rank 0 fetches and writes the packed blocks. `--collect` sends everything to one host anyway.

Pieces, summaries and bodies first travelled in open arrays. [daily-cycle.md](daily-cycle.md) says why they are now swapped.
[flood-gathering.md](flood-gathering.md) has their way through the pods, and [flood-loading.md](flood-loading.md) later timings.

## Crashes

One pod may replay the writing long after the files were published. If that is rank 0's, it makes the hidden folder
again and fills only its own part.

**The first design was wrong** (8e2bd1a). It wrote inside `observe`, so that a replay skipped whatever had been done. That
was short, and gave the right files in all of 24 runs with faults. But it broke the rule that an observation changes nothing,
and the rule has a second reason: `polder check` gives its later runs the first one's observed values. Those
runs wrote no results, with exit status 0. An existing test of `check` found it, which we had not run.

Now (2f2ed74) a replay repeats every step, and only the folder's number and each outcome are observed. Each writer signs
the folder, and rank 0 publishes only one that all have signed. A signature is a mark from before the writing that is
renamed after it, so it fails if the folder was replaced in between. If publishing is cut short, all write a new draft.

We then killed one machine or two, paused one for 1 to 3 s, or killed the whole job and resumed it, while it wrote `basin` at 1,300 cells
square. Shapes were 6, 2x3 and 3x3, and some runs had a folder for each worker. In 28 runs the fault came up to 0.8 s after the
draft began, and in 30 just around publishing. All 58 gave the bytes of one process, and two of them needed a second draft. With the
first design, one paused machine woke after publication and left a hidden folder of empty files. That can still happen,
and the next forecast sweeps it away.

All of this ran on one host. Writing one file from several hosts over NFS or Lustre has not been tried.

## Measured

    polder run --shape 4x3 --local 12 --dir job -- polder-flood --synthetic wet --cells 8192 --steps 20 --exchange-every 20 --out out

Three runs each, in turn, on 3 cores of a very busy 32-core host. So the wall time shows the saving of CPU, and not
the gain from more machines. The busiest worker's CPU time shows that.

| | b48aecc | now |
|---|---|---|
| wall time, s | 22.2, 22.4, 23.6 | 13.5, 14.2, 14.5 |
| the same without `--out` | 4.3, 5.2, 6.5 | 4.0, 4.4, 4.5 |
| CPU time of the busiest worker, s | 19.1, 19.7, 21.1 | 3.0, 3.2, 3.4 |
| CPU time of all workers, s | 28.2, 31.1, 32.1 | 21.0, 22.3, 23.1 |
| greatest memory of a worker, MB | 1,422 to 1,495 | 644 to 663 |
| results, MB | 702 | 589 |

Zarr chunks changed from zlib to Blosc with LZ4 and shuffling at the same time, and we did not time that by itself. What is left is
mostly deflate for the TIFFs. Rank 0 alone still draws the map, in about 0.5 s at any size, and handles a few numbers for each tile.
Encoding the PNG through GDAL at level 2 saved 0.1 s and made it a third larger, so we dropped that.

## Start-up

CPU time of one worker in ms, for a terrain of 4,096 cells square, two runs each. A strip is 8 by 1,024 cells next to the box.

| | open | read a box of 1,024 by 1,024 | a strip of columns | a strip of rows |
|---|---|---|---|---|
| ASCII grid, b48aecc | 1,321, 1,792 | 465, 654 | 0.1 | 3.5 |
| ASCII grid, now | 143, 145 | 187, 213 | 0.2 | 1.2 |
| Zarr, b48aecc | 28 | 23 | 1.5 | 1.5 |
| Zarr, now | 53, 56 | 44, 48 | 0.4 | 0.3 |
| tiled GeoTIFF, b48aecc | 52, 54 | 43, 44 | 0.3 | 0.3 |
| tiled GeoTIFF, now | 59, 60 | 68, 71 | 0.5 | 0.3 |

An ASCII grid is now only searched for the ends of its lines, and Zarr goes through GDAL's cache of blocks. Boxes of the other two
cost more: they are searched for marks of missing data (about 6 ms), and checked against the job's digests (about 20 ms).
