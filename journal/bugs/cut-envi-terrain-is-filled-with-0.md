# A cut ENVI terrain was filled with 0

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the flood model's input files

**Cause.** The last quarter of a plain lay at 0 m.

**Fix.** GDAL takes a short ENVI file for a sparse one.

**Cost.** Its size is compared with its layout, also as a tile of a mosaic.

**Test.** None.

`test_tiles_are_checked_at_every_depth` in `tests/flood_files/test_file_claims.py`.
