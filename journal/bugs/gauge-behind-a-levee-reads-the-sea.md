# A gauge behind a levee read the sea

**Found by** independent testing of the flood guide, by a model.

**How it showed.** On cells of 50 m, a gauge on dry land 15 m behind a levee warned at time 0. All 6,000 m³ of an inflow there went into the sea.

**Cause.** A levee moves to the nearest faces, and a point took the cell under it, whose centre can be on the other side. Only the ends of pipes knew of that.

**Fix.** A gauge, and an inflow of one cell, follow the rule of pipes: the nearest centre on their own side. A larger area keeps the cells whose centres it holds.

**Cost.** Such results change, also from the save on in a forecast that resumes.

**Test.** `test_a_gauge_reads_its_own_side_of_a_levee` and `test_an_inflow_keeps_its_side_of_a_levee` in `tests/flood_files/test_gauges.py`.
