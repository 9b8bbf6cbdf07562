# An inch mark dropped stretches of a levee

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** After a note `18" piles`, the rest of a table was lost. `2,9` was read as 2, and an older `.dbf` dropped the last shapes.

**Cause:** GDAL joins rows at any quote, drops cells that have no label, and stops at the shorter part of a shapefile.

**Fix:** The rows of such a table are cut and checked by the code that reads series. A shapefile's two counts must agree.

**Test:** `tests/flood_files/test_levee_dialects.py`.
