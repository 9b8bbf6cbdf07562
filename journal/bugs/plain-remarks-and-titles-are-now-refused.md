# Plain titles, labels and remarks were refused

**Found by** independent testing of a fix to the readers, by a model.

**How it showed.** `# Type: Continuous Time Series`, `Date (reading)`, a footer `# peak = 3 m3/s` and the remark `see Foot Bridge`
were each refused. `cd084d8` read them.

**Cause.** The searches for an unknown zone and for a change of unit were too wide.

**Fix.** A zone follows a colon only after a word on times. A long word in small letters is no place, unless the zones' database
has it. An amount or a name changes no unit, unless a word such as `in` leads up to it.

**Cost.** None.

**Test.** `tests/flood_files/series_file_test.cpp`.

Later we let more through: the remark `rain in mm` beside a level, a column `sensor offset`, a station number such as `0123` under a label that says so,
a list of points headed `x,y,value,flag`, and the attribute `unit = "1"`. The last two are in `tests/flood_files/test_raster_meaning.py`.

`25,120.5` was refused after a row with NA, as if it could be one number. But a program that writes NA leaves out no cell, so a split number
would make the row too long. The test is `TakesNaForAMissingNumber`.
