# A levee moved 25 m on a map in kilometres

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** Water flowed round a levee that was given in degrees.

**Cause:** Moved points were rounded to a sixteenth of the map's unit.

**Fix:** They are rounded to at most a sixteenth of a metre, and a quarter of a cell. Ordinary maps keep their bits.

**Cost:** A saved forecast whose levee was so misplaced counts as another scenario.

**Test:** `tests/flood_files/test_levee_dialects.py`.
