# Missing values of netCDF were misread

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** A second `missing_value` became a pit, and a `valid_range` in unpacked units made walls of ground. Heights with
feet only in `long_name` were metres.

**Cause.** All was left to GDAL's mask.

**Fix.** The attributes are applied by `apps/flood/input/valid_values.cpp`, in place of that mask. A range of floats over
packed integers is in unpacked units. A unit in `long_name` is asked about.

**Cost.** None: it saves a second read.

**Test.** `test_the_conventions_of_an_array_are_followed` in `tests/flood_files/test_file_claims.py`.
