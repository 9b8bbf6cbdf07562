# Doubled quotes shifted a table's columns

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** A remark with an inch mark and a comma made a peak of 240 m³/s into 1.9.

**Cause.** Our own splitter took the second quote of a pair for an inch mark, and a row could be longer than its header
if the extra cell was text.

**Fix.** libcsv splits the cells (`apps/flood/input/table_lines.cpp`). A longer row passes only if every column keeps
its kind, number or text, which allows commas in a last remark and nothing else.

**Cost.** A new dependency.

**Test.** `ReadSeries.SplitsCellsAsSpreadsheetsJoinThem` in `tests/flood_files/series_file_test.cpp`.
