# An outflow took its slope from its last pair of cells

**Found by** independent testing of the forecast, by a model.

**How it showed.** Behind four filled cells, a river of 1.47 m stood 12.26 m deep. With 2 cm of noise, one of 2.38 m stood at 1.32 m. With bumps of 0.15 m, one of 2 m left at 1.56 m.

**Cause.** Each cell of the edge went by its own fall, which on real ground is noise.

**Fix.** The slope is that of [a long stretch of the main stream](../flood-outflows.md), or the scenario states it. The three rivers now stand at 1.47, 2.41 and 2.11 m.

**Cost.** Results near outflows change. A worker reads the ground within 512 cells of its outlets once.

**Test.** `test_a_river_has_its_normal_depth_on_a_flawed_bed` and `test_the_slope_is_that_of_a_long_stretch` in `tests/flood_physics/test_outflows.py`.
