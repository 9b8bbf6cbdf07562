# A logger's mark of 6999 became a flood

**Found by** independent testing of the forecast, by a model.

**How it showed.** One row of 6999 among readings near 100 was taken for a discharge.

**Cause.** 6999 and 7999 were not among the customary marks.

**Fix.** They are, with either sign.

**Cost.** None.

**Test.** `RefusesMarksForMissingData` in `tests/flood_files/series_file_test.cpp`.
