# Results claimed to be heights in feet

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the flood model's input files

**Cause.** The model refused its own `final_depth.tif`. A depth with no unit, on a map in feet, was taken as metres.

**Fix.** Results carried the terrain's vertical system.

**Cost.** They carry only its map. `initial_depth` must name its unit on such a map, as the terrain must.

**Test.** None.

`test_depths_on_a_map_in_feet` in `tests/flood_files/test_file_claims.py`.
