# An XYZ terrain passed over its labels

**Found by** independent testing of the forecast, by a model.

**How it showed.** `x,y,class,elevation` gave a flat terrain, and columns labelled `Depth` or `feet` were heights in metres.

**Cause.** GDAL takes the first three columns unless it knows all three labels.

**Fix.** A header by which those are the wrong ones is refused, as is `Northing,Easting,elevation`. The values' label gets the checks of a band's description.

**Cost.** None.

**Test.** `test_the_labels_of_a_list_of_points_count` in `tests/flood_files/test_raster_meaning.py`.
