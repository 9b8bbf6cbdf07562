# A hair between two stretches of a levee opened a cell

**Found by:** a lead from independent testing of the forecast's files, by a model.

**How it showed:** A gap of 2 mm let water through a whole face. KML's heights above the ground were taken for levels.

**Cause:** Each end went to its own nearest corner of the grid. `altitudeMode` was not read.

**Fix:** Ends within 0.1 m of each other in one file are joined. Heights above the ground are refused.

**Test:** `tests/flood_files/test_levee_dialects.py`.
