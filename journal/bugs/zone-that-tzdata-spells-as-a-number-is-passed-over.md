# `Time (SGT)` was read in the scenario's zone

**Found by** independent testing of the forecast, by a model.

**How it showed.** Series labelled SGT, BRT, WIB, ET or Eastern were up to 8 hours off. So were those with `TZMEZ` or `utc_offset: -5` in a title,
or with `time_local` beside `time_utc`.

**Cause.** Zones were looked up in a list, and the database spells many as numbers.

**Fix.** The list is now of what is harmless. Any other word in the brackets of a date's label, and any word there that is shaped like an
abbreviation, is refused if the rows need a zone and the series states none. A second column of the same times must agree.

**Cost.** A label with an unusual remark in brackets needs a `time_zone`.

**Test.** `PassesOverNoPlaceAndNoChangeOfZone` and `HoldsALocalTimeAgainstTheSameInUtc` in `tests/flood_files/series_file_test.cpp`.
