# With rain, the arrival time was the same everywhere

**Found by** independent testing of the forecast, by a model.

**How it showed.** A wave came to three places after about 1,920, 2,400 and 2,950 s. The result said 725 s at all three, when the rain had filled the first millimetre.

**Cause.** `dry_depth` decided both what flows and what counts as flooded.

**Fix.** `arrival_depth`, which is 0.1 m if left out: above the sheets that rain makes, and about a kerb's height. The times are now 1,914, 2,382 and 2,918 s.
A raster of arrival times has one meaning. We first let an old save go on with the new default, which blanked or overwrote the times of its shallow cells.
So a forecast that an earlier release began, and a hot start that keeps its peaks, keep the depth for which their times were recorded.

**Cost.** Arrival times are later, and cells that stay under 0.1 m have none. `arrival_depth = 0.001` gives the old ones.

**Test.** `test_the_arrival_time_is_the_floods_and_not_the_rains` in `tests/flood_physics/test_forcing.py`.
