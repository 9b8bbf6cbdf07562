# More units that run into a label were passed over

**Found by** independent testing of a fix to the readers, by a model.

**How it showed.** `flow_cfs2`, `releasecfs`, `inflowm3h`, `rain_inh` and `rain_mmpd` were read in the default unit, and `wl_m` as a discharge.

**Cause.** `cfs` was split off only a few words and never off digits, `m3h` off none, and periods of one letter were unknown.

**Fix.** All are found now, so the file is refused until its unit is stated. A label may still hide a unit in a spelling that no list has.

**Cost.** None.

**Test.** `AssumesSiOnlyUnderPlainLabels` in `tests/flood_files/series_file_test.cpp`.

**Since then,** the search for spellings is gone, and [any unknown word is refused](../units-that-are-understood.md).
