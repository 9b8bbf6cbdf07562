# An added `nodata`, `unit` or `period` changes a raster in the middle of a resumed forecast (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: stop, add `nodata = 10` to the terrain or `unit = "in/h"` to the infiltration, and resume with
`--accept-changed-inputs`. `period = "before"` on rain grids with bounds is taken too. No fault. Expected, and what came: a
refusal, as for an added `unit` of `initial_depth` or of rain grids. Got status 0, and the forecast of neither scenario. Cells
under water become walls: the balance stores 29.65 million m³, and `final_depth.tif` holds 26.32. With the unit, 2.52 million m³
soak away, for 0.16 (old) or 4.16 (new).

**Cause.** By reading: apps/flood/input/statements.cpp and cluster/forecast.cpp, `check_inputs`, forgive the scenario's text. Only
the text guarded these three: `Raster::add_to` (raster.cpp:254) has neither the stated marks nor the unit of infiltration, and the
rain's fingerprint misses the period.

**Fix.** None yet. An idea: forgive a statement only if the values read are those of the save: compare the fields with and without
it, or put the marks, the size of the unit and the periods into a fingerprint of their own. At least refuse a new wall that holds
water.

**Cost.** None.

**Test.** An expected failure in `tests/flood_files/test_open_bugs.py`.
