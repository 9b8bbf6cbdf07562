# A VRT that resamples gave each shape other ground

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A VRT laid a survey of 3 m on cells of 2 m. Three shapes gave three digests, with depths up to 0.057 m apart. Other grids failed as a file that "has changed".

**Cause:** GDAL works out a source's window from the one that it is asked for, and its rounding differs between them.

**Fix:** [Such rasters are read in fixed windows](../flood-fixed-windows.md).

**Test:** `tests/flood_files/test_resampled_sources.py`, and `Rasters` in `tests/flood_files`.
