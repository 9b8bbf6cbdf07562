# `date_format` could not read common dates

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** `202407011200`, `1 July 2024 12:00`, `%z`, microseconds and `24:00` were refused.

**Cause.** A fixed pattern found the column of dates, the zone was cut off before a format with `%z` saw it, and seconds
had three decimals at most.

**Fix.** Whatever fits the format is a date, also across spaces. The rest is read by the one parser in
`apps/flood/input/dates.cpp`.

**Cost.** None.

**Test.** `ReadSeries.FindsDateAndClockWhereverTheyStand` in `tests/flood_files/series_file_test.cpp`.
