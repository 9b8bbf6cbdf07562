# `Mosaic` took overlapping tiles, and stored zeros

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** Two ranks gave the same tile, and the cells that nobody gave read as 0.

**Cause.** Only the sum of the tiles' sizes was checked.

**Fix.** Each worker checks that its tile lies in the raster and meets no other.

**Cost.** One pass over the tiles in each `set_tiles`.

**Test.** `Zarr.AMosaicRefusesATileBeyondItsRaster`, and `test_a_mosaic_refuses_tiles_that_overlap` in
`tests/languages/test_zarr_replays.py`.
