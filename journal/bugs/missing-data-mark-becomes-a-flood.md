# A mark for missing data became a flood

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** 999.9 among flows of 70 m³/s, and 65535 or 999 in a rain grid, were taken as values.

**Cause.** A series' mark had to lie eleven times beyond its greatest reading, and rain grids were not searched at all.

**Fix.** A mark is also judged by its neighbours in time, in series and in rain grids. In `infiltration` and masks, where
cliffs are natural, large marks are asked about. Small marks keep the old margin: a design flood may peak at 99, and packed
rain often holds 999 for 9.99 mm/h.

**Cost.** A real value of that kind needs `nodata = []`, or another last digit.

**Test.** `test_marks_in_rates_and_masks_are_asked_about` in `tests/flood_files/test_file_claims.py`.
`ReadSeries.JudgesANumberByItsNeighbours`.
