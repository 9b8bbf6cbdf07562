# A breach in a levee was as wide as whole cells

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Gaps of 30, 45 and 5 m passed 85, 43 and 43 m³/s.

**Cause:** All crests on the faces of the box's cells sank.

**Fix:** Crests are cut where the box ends, and only the parts within it sink. A face stays a weir while any part stands above the ground.

**Test:** `tests/flood_physics/test_drawn_structures.py`.

[A dike of the terrain](breach-in-the-terrain-is-as-wide-as-whole-cells.md) still opens by whole cells.
