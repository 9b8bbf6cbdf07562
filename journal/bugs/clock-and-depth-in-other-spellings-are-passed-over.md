# Clock times such as `9am` were dropped, and `rain_3h` was a rate

**Found by** independent testing of the forecast, by a model.

**How it showed.** Series were 9 or 12 hours early, rain three times too heavy, and a depth to water was a level.

**Cause.** Only H:MM was known as a clock time, and AM or PM only right after it. A period alone said nothing of a rain's label.

**Fix.** A column that holds only such clock times, or only AM and PM, joins the date wherever it stands. A period other than an hour, a mass,
or "depth to" in a label is refused until the unit is stated.

**Cost.** Such clock times need a `date_format`.

**Test.** `PassesOverNoClockAndNoDepthInOtherSpellings` in `tests/flood_files/series_file_test.cpp`.
