# A row that started with an error was a comment

**Found by** independent testing of the forecast, by a model.

**How it showed.** 3,601 m³ for 91,800, as the row of the peak began with `#N/A`.

**Cause.** Any `#` at the start of a line began a comment.

**Fix.** A first cell that is a spreadsheet's error, in a row with a number, is a cell. The row is then read, or refused by its
line.

**Cost.** None.

**Test.** `TakesNoRowForACommentBecauseOfASpreadsheetsError` in `tests/flood_files/series_file_test.cpp`.
