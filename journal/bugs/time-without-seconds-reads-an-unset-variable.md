# A time that lacked its seconds read an unset variable

**Found by:** `fuzz_flood_text`, under the undefined-behaviour sanitizer.

**How it showed:** For `98:00:GMT`, a NaN was cast to an integer.

**Cause:** The date library rounds the seconds even where it has found none. With `%0S` it also reads any number of digits, which overflow.

**Fix:** The text is first read up to each field of seconds, and must have one to nine digits there.

**Test:** `tests/flood_files/test_table_dialects.py`, and the seed `tests/fuzz/seeds/flood_text/no_seconds`.
