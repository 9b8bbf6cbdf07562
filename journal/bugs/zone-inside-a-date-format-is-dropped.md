# A zone that was not last in a `date_format` was thrown away

**Found by** independent testing of the forecast, by a model.

**How it showed.** `Mon Jul 01 14:00:00 +0200 2024` was read two hours late.

**Cause.** Only a zone at the end was split off. The parser took any other, and had nowhere to put it.

**Fix.** The parser's offset or abbreviation counts, and so does a zone that the format spells out.

**Cost.** None.

**Test.** `TakesAZoneFromAnywhereInAFormat` in `tests/flood_files/series_file_test.cpp`.
