# A wide field of a date's format overflowed

**Found by:** `fuzz_units`, under the undefined-behaviour sanitizer.

**How it showed:** A `date_format` of `%7777777777777777` overflowed an `int` in the date library.

**Cause:** The library reads a field's width with no limit.

**Fix:** A format with a field of over nine digits fits no date.

**Test:** `tests/flood_files/test_table_dialects.py`.
