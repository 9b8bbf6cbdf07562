# A clock time away from its date was dropped

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** Daily readings came 21 or 12 hours early.

**Cause.** Only the next cell was looked at, and PM was not joined.

**Fix.** The clock's column is found anywhere in the table (`apps/flood/input/table_dates.cpp`), also by its label, so
that a column of hours is used or refused.

**Cost.** None.

**Test.** `ReadSeries.FindsDateAndClockWhereverTheyStand` in `tests/flood_files/series_file_test.cpp`.
