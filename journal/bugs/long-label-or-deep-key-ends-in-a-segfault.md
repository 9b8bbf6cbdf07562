# A long label or a deep key ended in a segfault

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** Two small files crashed `--check`, and two stalled it.

**Cause:** `std::regex` and toml++ recurse without a limit. A row was parsed again for each #, and a levee was walked far beyond the grid.

**Fix:** A rating's label, a line and the dots of a scenario's line have limits. A row is parsed once. Very long segments are cut to the grid.

**Test:** `tests/flood_files/test_table_dialects.py` and `tests/flood_files/test_levee_dialects.py`.
