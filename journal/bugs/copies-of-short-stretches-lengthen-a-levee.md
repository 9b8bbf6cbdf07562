# Copies of short stretches lengthened a levee

**Found by:** independent testing of levees of many stretches, by a model. Release 0.4.0 did not have it.

**How it showed:** With each stretch of 10 m twice in its file, a breach passed 201 m³/s for 126.

**Cause:** A stretch with no face of its own adds its length to the nearest face, and each copy did so.

**Fix:** A line with the points and crests of an earlier one, in either direction, is dropped. Short stretches that only nearly coincide still both count.

**Test:** `tests/flood_files/test_surveys_and_labels.py`.
