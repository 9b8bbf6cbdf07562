# A rating was shared with dry land behind a bank

**Found by** independent testing of the forecast against closed forms, by a model.

**How it showed.** A river of 50 m left by a rated edge that also had 100 m of dry polder. At 40 m³/s it stood 0.37, 0.65 and 1.05 m above its rating, for a polder 1 m above its bed, level with it, and 2 m below. The status was 0.

**Cause.** Each outlet turns the curve into a slope, as if the whole outflow had its own level. So the dry polder was counted as carrying its share.

**Fix.** The files do not say whether the gauge measures one channel or all: leaving out what a bank parts off would be as wrong for a braided river. So a new forecast is refused if the river could stand over 0.25 m too high. The message gives both boxes, and `braided = true` states the other meaning. The first version looked only at the ground, and missed a bank that is a `[[levee]]`. Sharing by the true depths would take a sum over machines in every step.

**Cost.** A rated whole edge of real terrain often needs a `box` now. A forecast of 0.4.0 or earlier at first kept the error when it resumed. It now gets the same check. `braided = true` changes no value, so any job can take it. A box changes the water, so it takes `--accept-incomplete-save`, or a new start for a job that began as a hot start or before 0.4.0.

**Test.** `test_a_rating_is_not_shared_with_dry_land_behind_a_bank` and the three after it, in `tests/flood_physics/test_outflows.py`, and for a resume `tests/flood/test_old_readings.py`.
