# A false origin in kilometres moved the rain

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** The rain came from a pixel 180 km away.

**Cause.** CF gives the false origin in the axes' unit, and GDAL takes it for metres.

**Fix.** It is scaled by that unit, unless it would then lie over 20,000 km away: such a file gives metres, against CF, and
was read rightly before.

**Cost.** None.

**Test.** `test_a_false_origin_is_in_the_unit_of_the_axes` in `tests/flood_files/test_file_claims.py`.
