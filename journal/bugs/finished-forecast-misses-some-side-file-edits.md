# A finished forecast missed some edits of a side file

**Found by** independent testing of [the fix for side files](finished-forecast-misses-a-corrected-tile.md), by a model.

**How it showed.** It said "already finished" after a `<Scale>` was commented out or moved to another band, `NODATA_VALUES` was added, or a `.PRJ` arrived.

**Cause.** The digest summed a list of tags, blind to comments and bands, and knew suffixes in small letters only.

**Fix.** It skips comments, binds each tag to its band, and knows those names. A digest of all but the statistics would change when a GIS first writes the file.

**Cost.** None.

**Test.** `test_a_side_file_that_is_edited_by_hand` in `tests/flood_files/test_corrected_tiles.py`.
