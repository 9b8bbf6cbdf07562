# A live update turned a north wind to the south

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A row of 180° appeared between 350° and 0°.

**Cause:** `Series::at` was linear in degrees.

**Fix:** A series of directions turns the shorter way, for every caller.

**Test:** `Directions.TurnTheShorterWayUpToAnUpdate`.
