# Attributes outside CF were passed over, and ground at 0 m became wall

**Found by** independent testing of the forecast, by a model, as leads.

**How it showed.** Heights with the attribute `unit = "ft"` were metres. Rain whose times had `time_zone = "CET"` was in UTC. A Zarr terrain
with zarr-python's default `fill_value` of 0 had walls wherever the ground lay at 0.

**Cause.** Only CF's own attributes were read, and a fill value always meant NODATA, as it does in xarray.

**Fix.** `unit` counts as `units` does. A zone other than UTC is refused unless the times' unit has an offset. A height of 0 that only the fill
value marks is refused until the scenario states `nodata = []` or `nodata = 0`.

**Cost.** A saved forecast on such a terrain resumes once it has `nodata = 0`, which is what it had read.

**Test.** `test_a_unit_counts_under_other_names` and the next in `tests/flood_files/test_raster_meaning.py`, and two refusals in `test_rain_grids.py`.
