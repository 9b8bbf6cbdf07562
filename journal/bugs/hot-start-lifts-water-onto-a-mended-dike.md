# A hot start lifted water onto a mended dike

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Water stood at 9 m beside a sea of 2 m.

**Cause:** The state had the intact ground beside depths that count from the breached one.

**Fix:** It has `breached_ground` too, which is compared with the new ground as breached at the start.

**Cost:** Loading a state reads the grounds twice more.

**Test:** `tests/flood_files/test_high_water.py`.

The first fix left the gap's old flows, which threw 0.22 m of water onto the dike in one step. Faces of ground that has risen out of the
water are now closed. A state of 0.4.0 does not tell of its breaches.
