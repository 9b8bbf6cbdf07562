# A missing day in grids of wind erased the storm

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A surge of 24 cm became 0, with status 0.

**Cause:** Only the first and last times were checked.

**Fix:** An interval with much shorter ones on both sides is a gap, and is refused unless `spacing = "uneven"`. That holds within and between the versions of a live file too, which no test shows yet.

**Test:** `tests/flood_files/test_weather_dialects.py`.

Rain's rule was not taken over, since it would refuse every forecast whose steps lengthen. Rain holds for a period, so its length matters; a wind is linear between times.
