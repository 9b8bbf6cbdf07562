# A breach in a levee on a dike of the terrain passed half its flow

**Found by:** independent testing of the forecast, by a model.

**How it showed:** On cells of 25 m, gaps of 10, 45 and 95 m passed 50%, 55% and 78%.

**Cause:** The levee's gap had the drawn length, but only the part on cells that sank could pass water.

**Fix:** Where the terrain has at least half the levee's height above the bottom, the breach is one of the terrain. The crests on its cells sink
whole, and its flanks are as high as the levee.
A small box that holds none of an oblique dike's cells opened nothing. It now moves by a cell, except in a job that 0.4.0 began.

**Cost:** Each worker reads the terrain around the box. At an angle, the flow is as exact as for the terrain alone.

**Test:** `tests/flood_physics/test_openings.py`.
