# A false origin in kilometres moved the rain

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the flood model's input files

**Cause.** The rain came from a pixel 180 km away.

**Fix.** CF gives the false origin in the axes' unit, and GDAL takes it for metres.

**Cost.** It is scaled by that unit, unless it would then lie over 20,000 km away: such a file gives metres, against CF, and
was read rightly before.

**Test.** None.

`test_a_false_origin_is_in_the_unit_of_the_axes` in `tests/flood_files/test_file_claims.py`.
