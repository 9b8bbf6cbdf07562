# A point for thousands was a decimal among tabs

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** 950, 1.200, 980 peaked at 1.2.

**Cause.** The point was doubted only among semicolons.

**Fix.** It is also doubted when the column's whole numbers are over ten times as large as the decimal reading. A column
with no whole number, such as 1.200 and 1.350, stays decimal: nothing in it can tell.

**Cost.** None.

**Test.** `ReadSeries.JudgesANumberByItsNeighbours` in `tests/flood_files/series_file_test.cpp`.
