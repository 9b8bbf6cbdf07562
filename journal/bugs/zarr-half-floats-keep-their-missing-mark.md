# `zarr::read` left the mark for missing values in half floats

**Found by** independent testing of a newcomer's programs, by a model.

**How it showed.** xarray showed `[1, nan, 3]`, and Polder read `[1, -999, 3]` with status 0. Beside that, a mark of `-inf` stayed,
integers with a `scale_factor` of 1 were refused for an array of floats, and 100,000 blanks in an attribute crashed the worker.

**Cause.** Only `float` and `double` counted as floats. A `std::regex`, which recurses for each letter, turned Python's bare
`Infinity` into `null`.

**Fix.** A mark is rounded to a half float, and compared by its bits. A plain scan quotes the bare words. Any `scale_factor` or
`add_offset` makes an array a packed one.

**Cost.** One pass over each chunk of half floats for each mark.

**Test.** `test_a_mark_for_missing_values_becomes_nan` in `tests/languages/test_zarr.py`.
