# Ditto marks swallowed a row

**Found by** independent testing of the forecast, by a model.

**How it showed.** 75 mm of rain for 25, from a table with a lone `"` in two rows.

**Cause.** The two marks were taken for the quotes of one cell of several lines. The guard against that, which came with the new
reader of tables, passed over spaces and rows of unequal length.

**Fix.** Two lines are not joined if each has a quote that is a whole cell.

**Cost.** None.

**Test.** `JoinsNoRowsForTheirDittoMarks` in `tests/flood_files/series_file_test.cpp`.
