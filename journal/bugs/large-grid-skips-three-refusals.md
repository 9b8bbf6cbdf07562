# A large grid skipped three refusals

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** At 8,200 cells a side, a terrain with no ground, a mask of none and land classes as `manning` all ran.

**Cause.** Every worker searched for one good cell, gave up after 4,096 pieces, and took that for success. `infiltration` had
the same hole.

**Fix.** What a search of 256 pieces leaves open, each worker looks for in its own cells, in the first superstep, and the
findings are gathered (`apps/flood/core/requirements.cpp`). No state or loop was added, so saved forecasts resume.

**Cost.** One more read of a worker's cells at the start, if a raster is nearly empty. Restarts search less than they did.

**Test.** `test_every_check_holds_in_a_grid_too_large_for_a_quick_search` in `tests/flood_files/test_file_claims.py`.
