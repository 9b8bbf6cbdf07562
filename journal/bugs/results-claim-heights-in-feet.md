# Results claimed to be heights in feet

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** The model refused its own `final_depth.tif`. A depth with no unit, on a map in feet, was taken as metres.

**Cause.** Results carried the terrain's vertical system.

**Fix.** They carry only its map. `initial_depth` must name its unit on such a map, as the terrain must.

**Cost.** None.

**Test.** `test_depths_on_a_map_in_feet` in `tests/flood_files/test_file_claims.py`.
