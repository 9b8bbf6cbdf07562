# An added `nodata`, `unit` or `period` changes a raster in the middle of a resumed forecast

**Found by** independent testing, by a model.

**How it showed.** The trigger: stop, add `nodata = 10` to the terrain or `unit = "in/h"` to the infiltration, and resume with
`--accept-changed-inputs`. `period = "before"` on rain grids with bounds is taken too. No fault. Expected, and what came: a
refusal, as for an added `unit` of `initial_depth` or of rain grids. Got status 0, and the forecast of neither scenario. Cells
under water become walls: the balance stores 29.65 million m³, and `final_depth.tif` holds 26.32. With the unit, 2.52 million m³
soak away, for 0.16 (old) or 4.16 (new).

**Cause.** apps/flood/input/statements.cpp and cluster/forecast.cpp, `check_inputs`, forgive the scenario's text. Only
the text guarded these three: `Raster::add_to` (raster.cpp:254) has neither the stated marks nor the unit of infiltration, and the
rain's fingerprint misses the period.

**Fix.** No statement is forgiven by its name any more. `Statements` reads the file with and without it, and forgives it only if both
give the same rows, periods, units and places. Where today's reader refuses the file without it, rain grids are compared with what
was assumed before it asked. `nodata` must be `[]`. A live series may be half written, so its statement must be the default, and live grids
are judged by a kept copy.

A series that only the statement lets us read is still taken as changed rows, with a message.

**Cost.** Those files are opened twice more at such a resume. A `nodata` that no cell has is refused too: knowing that takes the whole raster.

**Test.** `tests/flood_files/test_added_statements.py`.
