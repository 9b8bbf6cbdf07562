# Lead times counted from the scenario's start

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A storm came 12 hours late.

**Cause:** Hours with no ` since ` counted from the start, although an attribute or the unit named a date. Variables were sought only in the root group.

**Fix:** The array's own group is searched first. Bare hours count from the start only if nothing in the file could be their date. Otherwise `time_unit` must state it.

**Test:** `tests/flood_files/test_weather_dialects.py`.
