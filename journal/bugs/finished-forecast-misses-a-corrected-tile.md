# A finished forecast missed a corrected tile (partly open)

**Found by** independent testing of the forecast, by a model.

**How it showed.** After a tile of a mosaic of over 64, or of a nested one, was corrected, the same command said that the job had finished.

**Cause.** Only the files of a small, flat mosaic were declared to the job.

**Fix.** Each tile is declared when it is first read, at any depth.

Still open: a scale or NODATA that is set in an `.aux.xml`. The job keeps no record of a file that is absent, and a GIS writes statistics into
that file whenever it shows the raster. `--start-over` takes the change.

**Cost.** A message to the agent for each tile that a worker reads.

**Test.** `tests/flood_files/test_corrected_tiles.py`, where the side file is an expected failure.
