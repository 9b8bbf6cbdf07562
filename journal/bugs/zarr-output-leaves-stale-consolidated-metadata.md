# Zarr output left a stale `.zmetadata`

**Found by** independent testing of the clients, by a model.

**How it showed.** xarray read 1,580 of 1,600 cells wrong from a store that it had written before the job did.

**Cause.** xarray trusts the summary, and `Output` removed only `.zarray`.

**Fix.** Each write removes the summary first.

**Cost.** xarray then warns that the store is not consolidated.

**Test.** `test_xarray_reads_an_array_that_replaced_its_own` in `tests/languages/test_zarr_replays.py`.
