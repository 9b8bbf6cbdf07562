# A zone in words was passed over

**Found by** independent testing of the forecast, by a model.

**How it showed.** `time (British Summer Time)` was an hour off, and `Etc/GMT+5` ten.

**Cause.** Of zones in words only standard and winter time were known, and an offset was looked for before a name.

**Fix.** `Etc/` names come first. Daylight and summer time, and the usual regions before "time", are refused until the series
states its zone. Any capitalised word would have refused `Date Time`. For "Japan Time", see [the later fix](offset-of-ten-hours-in-its-own-column-is-dropped.md).

**Cost.** None.

**Test.** More labels in the test of zones in `tests/flood_files/series_file_test.cpp`.
