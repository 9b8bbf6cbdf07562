# A drowned culvert pulsed

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Between steady levels its flow swung from 0 to 9.4 m³/s.

**Cause:** The flow fell at once with each trough of its own waves, and grew back slowly.

**Fix:** It changes in both directions by the fall that is to spare, as with inertia. The case now passes the formula's flow for the fall
between its cells.

**Cost:** Its flow lags about twice as long as that of a real barrel.

**Test:** `tests/flood_physics/test_drawn_structures.py`.

With a gain of 1, boxes on cells of 1 m still swung by 25%. With 0.1, a pit overshot by 0.29 m. We took 0.3. [One of 36 drawn
cases](culvert-feeds-a-seiche.md) still swings.
