# A warped mosaic skipped the checks of its tiles

**Found by** independent testing of the forecast, by a model.

**How it showed.** Tiles in feet were read as metres.

**Cause.** A warped VRT names its source in another place than a mosaic does.

**Fix.** That source is followed too.

**Cost.** Each reader opens all tiles under a warp, since any of them may reach its window.

**Test.** `test_tiles_are_checked_at_every_depth` in `tests/flood_files/test_file_claims.py`.
