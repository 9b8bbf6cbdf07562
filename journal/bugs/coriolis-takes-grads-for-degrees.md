# Coriolis took grads for degrees

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** On France's older Lambert maps, 46.8° north acted as 52°.

**Cause:** Latitudes came in the unit of the map's own geographic system.

**Fix:** They are converted to degrees.

**Cost:** A saved forecast with such latitudes counts as another scenario.

**Test:** `tests/flood_files/test_weather_dialects.py`.
