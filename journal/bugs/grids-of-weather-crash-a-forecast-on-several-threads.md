# Grids of weather crashed a forecast on several threads

**Found by:** independent testing of the forecast, by a model.

**How it showed:** 82 of 120 runs with wind and pressure in degrees crashed or hung.

**Cause:** `leading_unit` called the parser of UDUNITS without its lock, and each new grid reaches it on any thread.

**Fix:** `parse` takes the lock as an argument, so no caller can go without.

**Test:** `Units.MayBeReadOnSeveralThreads`.
