# Reading resampled rasters in fixed windows

## The problem

Each worker reads its own cells, so a cell's value must not depend on the window. With a VRT that resamples, [it did](bugs/resampled-vrt-gives-each-shape-other-ground.md): in 4 of 16 grids, all over 4,000 cells wide.

## Options

| option | verdict |
|---|---|
| Refuse such VRTs, and ask for a GeoTIFF copy | Right, but it refuses the usual way to join surveys of several resolutions, and copies a country |
| Resample in our own code | A second GDAL, with every kernel, warp and overview |
| Ask GDAL for one window for each checked block | Blocks grow with the grid, and one sample of a levee's crest would then decode up to millions of cells |
| Ask for fixed windows of 16 by 256 cells | Chosen. It needs no knowledge of what GDAL does inside, only that the same question gets the same answer |

Every virtual raster that GDAL itself must read goes that way, as a plain mosaic may have a resampling VRT for a tile. Plain mosaics of GeoTIFFs are read from their tiles, as before.
A mosaic of 256 tiles of Int32, which GDAL must read, took 2.6 and 2.7 s of CPU before, and 2.9 and 2.6 s after, for a run of one step on a busy host.

## The same question did not get the same answer

The generated test failed for `resampling="average"`. GDAL 3.6 turns such a simple source into an `AveragedSource`, which leaves a cell unset if no centre of a source's cell lies in it. So it is ground at 0 m or a hole.
Of a million cells, 130,000 were unset at a zoom of 3. Even a zoom of 0.89 lost the last row and column.

My first guess was that GDAL's kernel was at fault. I replaced it by `nearest`, and then by `bilinear`, and followed the zoom through nested files. Neither helped, since the element's name counts, and not its kernel.
A `ComplexSource` with the same kernel is sound: on a plane, 20 pairs of nested zooms had no unset cell. So such sources are renamed, in a twin of the VRT that exists only in memory.
A margin of two cells around each window keeps a kernel's border cases out of the result.

## Saves

A save holds a digest of each block that was read, and that of a resampled block may be of values that no fixed window gives. Such blocks now have other numbers, so the old digests do not count,
and an older job goes on, on ground that may differ by GDAL's choice between two neighbours. The blocks of plain tiles keep their numbers, and so their checks.
