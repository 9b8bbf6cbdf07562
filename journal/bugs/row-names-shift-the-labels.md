# R's row names shifted the labels

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** `write.table` gave the stage for `column = "flow"`.

**Cause.** Its header is one cell short, and labels counted from the left.

**Fix.** The header moves right if its label of time then stands over the dates, or if the first cell is R's quoted "1".
Otherwise a short header over a column of row numbers is refused.

**Cost.** None.

**Test.** `ReadSeries.SplitsCellsAsSpreadsheetsJoinThem` in `tests/flood_files/series_file_test.cpp`.
