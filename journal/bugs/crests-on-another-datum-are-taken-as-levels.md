# Crests on another vertical datum were taken as the terrain's levels

**Found by** independent testing of the forecast's files, by a model.

**How it showed.** A levee whose file said that its heights count from the ellipsoid, or from Ostend's datum beside a terrain on Amsterdam's, was read as it stood. Those differ by about 43 m and 2.3 m in the Netherlands.

**Cause.** The vertical system was read for its unit, and then dropped.

**Fix.** A new forecast is refused, since converting takes a geoid that machines may lack. Stating the file's `crs` overrules it. GeoJSON is let through, as GDAL calls all its heights ellipsoidal.

**Cost.** None in a run. A file with a vertical datum beside a terrain that names none is still taken on trust.

**Test.** `test_heights_on_another_datum_are_no_levels` in `tests/flood_files/test_levee_dialects.py`.
