# Zarr input ignored scales, offsets and marks of missing values

**Found by** independent testing of the clients, by a model.

**How it showed.** Heights that sum to 7408 in xarray summed to 2016 in the job.

**Cause.** `.zattrs` was never read.

**Fix.** An array of floats gets what xarray shows (`src/zarr/packing.hpp`). An array of integers refuses packed values.
`as_stored` gives the raw ones. A fill value of 0 counts as a mark only in packed data, although xarray masks it
anywhere: it is zarr-python's default, and would have turned the zeros of plain stores into NaN.

**Cost.** A program that applied the scale itself must set `as_stored`.

**Test.** `test_floats_get_what_xarray_shows` and `test_integers_get_packed_values_only_on_request` in
`tests/languages/test_zarr.py`.
