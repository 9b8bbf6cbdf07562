# A wind's series was read from the wrong quantity

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A west wind of 20 m/s blew from 20°.

**Cause:** A column of text was passed over even if its label was `direction`, and nothing asked what a label names.

**Fix:** The column whose label names the key counts first. A label that names something else is refused, by the words that grids use too.

**Cost:** Points of the compass are refused, and not read: O is east in German and west in French.

**Test:** `tests/flood_files/test_table_dialects.py`.
