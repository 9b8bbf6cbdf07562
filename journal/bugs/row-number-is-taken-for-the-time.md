# The row number was taken for the time

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** With an index column and the label `lead_time`, a storm of 20 minutes lasted one.

**Cause.** The first number of a row was the time, unless a label began with a word for it.

**Fix.** Any word of a label counts. A column that only counts up by one, with no label of time, is refused if another
column rises too. No key was added: the message says to label the column.

**Cost.** None.

**Test.** `ReadSeries.TellsTimesFromRowNumbers` in `tests/flood_files/series_file_test.cpp`.
