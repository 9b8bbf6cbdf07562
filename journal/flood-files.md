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

## Preparing the published cases

Each case is a folder with a `scenario.toml`, its inputs and its reference:

| folder | public source | preparation | reference |
|---|---|---|---|
| `merewether` | [ANUGA](https://github.com/GeoscienceAustralia/anuga_core) at `c11406f3`, `validation_tests/case_studies/merewether` | Raise the ground 3 m inside the house outlines. Manning's n is 0.02 on the road and 0.04 elsewhere. 1,000 s in steps of 0.05 s | `ObservationPoints.csv`, for gauges `p0`, `p1` and `p4` |
| `ea-test4` | [hydroflux](https://github.com/franciscoparrao/hydroflux) at `23161c4f`, `benchmarks/data/uk_ea/test4`, from [Zenodo](https://doi.org/10.5281/zenodo.4066824) | A flat terrain of 5 m cells, with n 0.05. 18,000 s in steps of 0.5 s | `gauges.csv`, with the peaks of `g1` to `g6` in its fourth column, and `reference-acc-1m-every-600s.csv` |
