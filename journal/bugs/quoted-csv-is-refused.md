# Quoted cells with # or line breaks were refused

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** A site named "Pump #3", a remark of two lines and a label of two lines were each refused.

**Cause.** Lines and comments were cut before quotes were seen.

**Fix.** libcsv splits the cells (`apps/flood/input/table_lines.cpp`). Lines join into one record while a quote is open.
Two rules keep a stray quote from swallowing rows: one that never closes ends with its line, and two lines that are each
a whole row, as with ditto marks, stay two.

**Cost.** None.

**Test.** `ReadSeries.SplitsCellsAsSpreadsheetsJoinThem` in `tests/flood_files/series_file_test.cpp`.
