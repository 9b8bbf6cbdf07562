# A resume needed the deleted state of large structures

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A hot start with a breach of 90,000 cells could not resume once its state was gone.

**Cause:** Every start of a worker reads the attributes, and the job keeps no copy of a file over 4 MiB.

**Fix:** A memory of over 1 MiB has a file of its own, which is read only with the water.

**Cost:** xarray does not copy that file. Its absence is refused by name.

**Test:** `tests/flood_files/test_high_water.py`.
