# Date and clock between spaces shifted the chosen column

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** `column = 3` under `Date Time Flow Stage` gave the stage.

**Cause.** Date and clock were one cell in the rows and two words in the header, which was then not taken for one.

**Fix.** The header says whether they are one column or two. With no header, a number that gives a column either way is
refused.

**Cost.** Under such a header, `column = 3` now means Flow. `column = 2`, which would be the clock, still does too.

**Test.** `ReadSeries.FindsDateAndClockWhereverTheyStand` in `tests/flood_files/series_file_test.cpp`.
