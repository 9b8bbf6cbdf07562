# A short weir passed the flow of whole cells

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Weirs of 30 and 45 m passed 85 and 43 m³/s.

**Cause:** Each face counted only by its angle, and a segment that crossed no face was dropped.

**Fix:** Each face has the parts of the line that it stands for, with their own lengths and heights. The outermost have what lies beyond
their corners.

**Test:** `tests/flood_physics/test_drawn_structures.py`.

Scaling the whole line was weighed. It would spread the error of an end on dry land over the river.
