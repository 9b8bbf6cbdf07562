# A finished forecast missed a corrected tile

**Found by** independent testing of the forecast, by a model.

**How it showed.** After a tile of a mosaic of over 64, or of a nested one, was corrected, the same command said that the job had finished.

**Cause.** Only the files of a small, flat mosaic were declared to the job.

**Fix.** Each tile is declared when it is first read, at any depth.

A scale, unit or NODATA that was set in an `.aux.xml` was missed too, and so was a new `.prj`. A program cannot declare these: they may be absent, and a
GIS writes statistics into the first whenever it shows the raster. So the agent notes a digest of what they mean beside each file that is read in parts.
Only a finished job goes by it, so a wrong guess costs a run and never fails one. A running forecast compares its decoded values, as before.

**Cost.** A message to the agent for each tile that a worker reads, and two records in the ledger.

**Test.** `tests/flood_files/test_corrected_tiles.py`.
