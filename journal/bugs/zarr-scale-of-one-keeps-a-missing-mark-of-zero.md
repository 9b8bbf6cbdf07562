# With a scale of 1, missing cells of a Zarr array were read as 0

**Found by** independent testing of a fix, by a model.

**How it showed.** Bytes with `scale_factor = 1` and `_FillValue = 0`, which xarray shows as NaN, came into an array of floats as 0.

**Cause.** Any `scale_factor` had come to make an array packed, but a fill value of 0 was a mark only if the factor changed numbers.

**Fix.** Both go by `is_packed`.

**Cost.** None.

**Test.** `test_a_scale_of_one_makes_a_fill_value_of_zero_a_mark` in `tests/languages/test_zarr.py`.
