# A half-rewritten Zarr store was taken for good

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A mix of two stores of 60 mm gave 100 mm.

**Cause:** Only the times of a store's top entries were watched, which a rewritten chunk does not change.

**Fix:** Every file's size and time of change are watched, and a store is taken once they have stood for two looks. Nothing in a
store tells a long pause from the end, so a mix may count until the store is whole.

**Cost:** A `stat` of each chunk in each period on rank 0, and a period of delay.

**Test:** `tests/flood_files/test_live_rain.py`, `test_a_chunk_that_is_overwritten_in_place_is_taken`.
