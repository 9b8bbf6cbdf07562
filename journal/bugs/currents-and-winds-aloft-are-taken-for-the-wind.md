# Currents and winds aloft were taken for the wind

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A sea current, and winds at 100 m and 850 hPa, ran with status 0.

**Cause:** Ten standard names were known, and all others passed. Heights were not read.

**Fix:** Only the standard names of the key pass. With none, the variable's names are judged as a series' labels are. A height other than 10 m is refused.

**Cost:** A file that misnames its wind needs `standard_name` or `height = 10`.

**Test:** `tests/flood_files/test_weather_dialects.py`.
