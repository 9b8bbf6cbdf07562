# Packed coordinates were read raw

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** Cells of 10 m were cells of 1 m, and packed times put all rain in the first grid. Coordinates in single precision
were refused as uneven when cells were small.

**Cause.** Axes, times and bounds were read as stored.

**Fix.** They are unpacked in the one function that reads them. Single floats may be out by their own rounding.

**Cost.** None.

**Test.** `test_the_conventions_of_an_array_are_followed` in `tests/flood_files/test_file_claims.py`.
`test_single_precision_coordinates_of_small_cells_are_even` in `tests/flood_files/test_file_claims.py`.
