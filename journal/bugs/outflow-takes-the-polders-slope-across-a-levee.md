# A river between drawn levees took the slope of the dry polder

**Found by** independent testing of the forecast, by a model.

**How it showed.** A river with a slope of 0.0003 ran between two `[[levee]]` lines, beside land below its bed. It left at a slope of 0.001, and 1.39 m deep for 2.00 m. With the dikes in the terrain it was right.

**Cause.** The search for streams read only the bed. So the river drained sideways into the polder, and its mouth got the polder's slope.

**Fix.** A fixed crest that stands above the ground is a ridge: the search crosses it only when no lower way is left, so a weir does not cut a stream. Mouths on its two sides are measured apart. Gates are left out, since an update may move them. An outflow's box round the river alone is still refused where the polder is lower than the bed, unless it has `spillway = true`.

**Cost.** Forecasts with levees near an outflow that has no stated slope may get another slope.

**Test.** `test_a_river_between_levees_has_its_own_slope_and_not_the_polders` and `test_a_drawn_crest_does_not_cut_the_stream` in `tests/flood_physics/test_outflows.py`.
