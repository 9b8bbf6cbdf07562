# Fixes of the readers kept stopped forecasts of 0.4.0 from resuming

**Found by:** the models that made those fixes, by reading.

**How it showed:** "The scenario has changed", with nothing changed: for a reprojected levee on cells under 0.25 m, a `--set` whose meaning had changed, and files that 0.4.0 misread.

**Cause:** The saved digest covers what the readers make of the files and settings.

**Fix:** The saved outline tells that 0.4.0 began the job. Its levees are then rounded and its settings applied as they were. Each reader notes where 0.4.0 went wrong, and the refusal names that. `--accept-incomplete-save` goes on with the right reading.

**Cost:** Such a job reads its scenario twice as a worker starts. Under that flag only its outline is compared, besides the runtime's checks of inputs.

**Test:** `tests/flood/test_old_readings.py`.

Not covered: a forecast of 0.3.0 or earlier with misread grids of rain is refused by name and must start again, since only its digest tells which release began it. So must one whose file of grids has to be written anew.
