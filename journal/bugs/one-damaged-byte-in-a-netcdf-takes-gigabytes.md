# One damaged byte in a netCDF took gigabytes

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A file of 1 kB took 3.8 GiB before it was refused. A dimension of 300 million took 6 GB.

**Cause:** The library allocates what a classic header asks for, and coordinates were read whole.

**Fix:** The header is held against the file's size before it is opened. That also replaces the check for a file that is cut short, which opened it twice in memory. A dimension may have 10 million places.

**Test:** `tests/flood_files/test_weather_dialects.py`.
