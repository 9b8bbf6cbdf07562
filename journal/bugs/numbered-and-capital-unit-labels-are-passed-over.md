# Units in numbered and capital labels were passed over

**Found by** independent testing of [an earlier fix](more-run-together-units-are-passed-over.md), by a model.

**How it showed.** Columns such as `level_ft2`, `flow_lps2`, `tideft` and `RAIN_INH` were read in the default unit.

**Cause.** A number was split off `cfs` alone, and periods of one letter counted only in small letters.

**Fix.** A number is split off the other short units too, and capitals count after a word for rain. A label may still hide a unit in a spelling that no list has.

**Cost.** None.

**Test.** `AssumesSiOnlyUnderPlainLabels` in `tests/flood_files/series_file_test.cpp`.

**Since then,** the search for spellings is gone, and [any unknown word is refused](../units-that-are-understood.md).
