# A direction along the grid was not turned

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A surge of 5.6 cm became -0.7 cm.

**Cause:** Only the east and north parts were asked for `GRIB_uvRelativeToGrid`.

**Fix:** Directions are asked too. A unit that contradicts the flag is refused until `unit` is stated.

**Test:** `tests/flood_files/test_weather_dialects.py`.
