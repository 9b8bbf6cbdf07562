# A peak between two reports gave no warning

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A flash flood passed its warning level by 0.33 m, and `warnings.csv` had no row.

**Cause:** Warnings, also those of an ensemble, went by the reports.

**Fix:** Every step enters each watched gauge's level in the ledger, in items of which the greatest counts. So a period that is taken back
drops them, and saves keep their form. An ensemble reads its members' warnings. `gauge_every` no longer needs a limit.

**Cost:** A look-up for each box and step, and an entry for each wet gauge with a warning level.

**Test:** `tests/flood_files/test_high_water.py`.
