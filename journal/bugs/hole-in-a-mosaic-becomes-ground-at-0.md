# A hole in a mosaic became ground at 0 m

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** Gaps in a cropped or warped VRT, and NODATA in a later tile, were pits at 0 m. So were missing points of an XYZ
list.

**Cause.** Gaps were found from the top VRT's rectangles alone.

**Fix.** A twin of the VRT, with NaN for NODATA at every depth, says where there are values
(`apps/flood/input/vrt_cover.cpp`). It replaces the rectangles. Values still come from the VRT itself, so resampled ones keep
their bits. Units are checked at every depth too. An XYZ list with fewer points than cells, and no NODATA, is refused.

**Cost.** A VRT that is nested or has no NODATA is read twice.

**Test.** `test_a_hole_stays_a_wall_through_vrts_of_vrts` in `tests/flood_files/test_file_claims.py`.
`test_missing_points_of_a_list_do_not_lie_at_0` in `tests/flood_files/test_file_claims.py`.
