# A `scale_factor` in text was passed over

**Found by** independent testing of the forecast, by a model.

**How it showed.** Rain with the scale `"0.1"` was ten times too heavy, and with the unit `mm/h*10` a hundred times.

**Cause.** GDAL takes only numeric attributes, and UDUNITS takes a number after a unit for a factor.

**Fix.** Scales, offsets, missing values and ranges in text are parsed. A unit that ends in a factor is refused, since that could go either way.

**Cost.** A scenario's `unit = "mm/h*10"` must become `"10 mm/h"`.

**Test.** `test_integers_have_the_sign_and_the_packing_that_is_meant` in `tests/flood_files/test_raster_meaning.py`. Two more refusals in `test_rain_grids.py`.
