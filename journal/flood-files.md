# How polder-flood reads and writes files

## GDAL is loaded on demand

A rollback restarts every worker of a pod from `main`, so start-up time is recovery time. We timed an
empty program, 30 runs each, on an otherwise idle AMD EPYC with warm caches and GDAL 3.6.2:

| | median | range | peak memory |
|---|---|---|---|
| without GDAL | 1.6 ms | 0.8 to 2.7 ms | 0.8 MB |
| linked to GDAL, never calling it | 71 ms | 48 to 109 ms | |
| linked, and registering its drivers | 66 ms | 49 to 102 ms | 44 MB |

The time goes into loading more than a hundred shared libraries. Registering only the drivers that we
need would therefore save nothing. All of `input/` and `output/` went into one module behind three
function pointers. Wrapping only the GDAL calls would have needed a wider interface for no gain, since
every scenario has a raster. A run with a scenario still pays this time at each rollback.

## Refuse rather than guess

A misread terrain or series gives a plausible, wrong flood. So a form with one meaning is read, and a
form with two stops the run. [flood-inputs.md](flood-inputs.md) has how a file's meaning is found. Zarr chunks
are looked for before they are read. They are checked by window, because listing a whole store from
thousands of workers would not scale.

## Changed inputs

Modification times differ between copies of a file on different machines, so the fingerprint is of
contents. Every worker computes it at every start, so it samples large rasters and can miss a small edit
to one. It leaves out `.aux.xml` and `.ovr` files, or looking at the terrain in QGIS would stop a resume.

## Zarr is written directly

Zarr writers commonly leave out chunks that hold only the fill value, and then a store that lost a file
looks like a whole one. Format 2 is a few JSON files and compressed blocks, so we write every chunk
ourselves, and the tests read the store back with GDAL and xarray.

## Results were compressed on threads

[flood-results.md](flood-results.md) has the design that replaced this.

We timed 1,000 steps of 3,072 by 3,072 cells at 2x3, once each and on a busy host. `basin` took 3.5 s, and 5.9 s
with `--out`. A scenario with a coast took 7.2 s, and 8.4 s with five frames. So the results were the largest
gap: one worker compressed six rasters in turn while all others waited.

Now each raster has a thread, and the worker fetches the next strip meanwhile. The files have the same bytes.
In a run of one step in one process, the main thread's user time fell from 2.8 to 1.7 s. With no core idle, the
wall time fell only from 2.9 to 3.3 s, to 2.6 to 3.0 s, and at 2x3 we saw no clear change. We have no figure
from an idle host. What remains is mostly reading the terrain again, and 0.4 s for compressing the map.
