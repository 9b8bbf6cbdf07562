# Tables with names and further header rows were refused

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** Rows of spaces that begin with a name, a station `MILL CREEK #2`, and a logger's three rows of
headers were refused.

**Cause.** The time had to come first among spaces, any # began a comment, and a header row with no label of time made
titles of those above it.

**Fix.** Text may come before a date. A # before a digit or a spreadsheet's error is text, unless it follows a number.
Rows of the same width that follow a header are headers.

**Cost.** `#N/A` in the values is now named as no number, where the row was said to have no value. One assertion changed
for that.

**Test.** `ReadSeries.FindsDateAndClockWhereverTheyStand` in `tests/flood_files/series_file_test.cpp`.
