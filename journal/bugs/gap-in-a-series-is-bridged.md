# Gaps that a series showed were bridged

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** A gap of 49 days among readings of 15 minutes passed. Rain with `from,to` columns was held past `to`.

**Cause.** Nothing looked at the spacing of rows, or at a second column of times.

**Fix.** Both are refused, and so is rain whose times are labelled as ends. Only evenly spaced dates count as a
logger's, so hydrographs made by hand keep their long last leg.

**Cost.** None.

**Test.** `ReadSeries.BridgesNoGapThatItsFileShows` in `tests/flood_files/series_file_test.cpp`.
