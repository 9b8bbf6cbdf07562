# A cut ENVI terrain was filled with 0

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** The last quarter of a plain lay at 0 m.

**Cause.** GDAL takes a short ENVI file for a sparse one.

**Fix.** Its size is compared with its layout, also as a tile of a mosaic.

**Cost.** None.

**Test.** `test_tiles_are_checked_at_every_depth` in `tests/flood_files/test_file_claims.py`.
