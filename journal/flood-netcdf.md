# NetCDF that many machines write

## The problem

Labs exchange CF netCDF with dates. Results must have the same bytes on any shape, come from thousands of workers, and need no shared folder.

## Options

| option | why not |
|---|---|
| classic netCDF, at fixed offsets | It has no compression: 31 MB against 5.1 MB for `coast` at 1,600 cells a side. A block's rows would share pages with other machines' rows, which NFS does not allow |
| rank 0 converts `results.zarr` | One machine would compress the whole grid, at about 30 million cells a second on each thread |
| parallel HDF5 | It needs MPI and a shared folder, and cannot lose a machine |
| `H5Dwrite_chunk` of chunks that the workers have packed | Every byte would pass through rank 0, even with a shared folder |
| **netCDF-4 with an index of our own** | chosen |

A chunk of netCDF-4 may lie anywhere in the file, as a tile of a GeoTIFF may. So `results.nc` is one more file that all blocks share, and `ResultWriter` did not change.

GDAL writes a small file with the axes, the attributes, the grid mapping and one cell of each array. It holds netCDF's one lock meanwhile, and knows CF's projections.
That cell makes the library allocate the root of the array's B-tree, and its value says whose root that is. `Hdf5Header` overwrites each root, appends the other nodes, and sets the file's end in the superblock.
B-trees of version 1 have no checksum, so no object header is touched, and only the superblock's 44 bytes need one.

This relies on netCDF writing the format of HDF5 1.8, as it does so that old readers work. Anything else is refused by name, and the tests would show it.
They read the files with GDAL and xarray, also with an index of two levels, and edit one with the netCDF library.

## Frames

Frames are drafts until their period stands, and grow in a shared Zarr store. Rank 0 copies that into `frames.nc` at the end, which adds about 0.6 s for six frames of 2.6 million cells on one thread.
Each block's owner could do that, in one pass for the sizes and one for the bytes. But a replay hides the newest frames for a while, so two passes might not read the same.
