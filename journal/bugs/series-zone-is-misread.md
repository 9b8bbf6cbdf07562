# A series' time zone was misread

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** `time (UTC +10)` put a hydrograph ten hours late. `time_utc`, and zones in other columns, were passed
over.

**Cause.** Labels were split at spaces, and only the next cell and the last label were looked at, for capitals.

**Fix.** One search serves labels, cells and titles (`apps/flood/input/zones.cpp`), with the abbreviations of the
system's zone database. A label or a column is honoured. A title must only not contradict, since it may tell when the
file was fetched. The series' own `time_zone` overrules labels and titles.

**Cost.** A file whose title names another zone than the scenario's needs its own `time_zone`.

**Test.** `ReadSeries.HonoursOrRefusesEveryZoneThatAFileNames` in `tests/flood_files/series_file_test.cpp`.
