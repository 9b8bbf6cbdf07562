# A large inflow at a point on dry ground vanished

**Found by** independent testing of the forecast, by a model.

**How it showed.** Of 2,000 m3/s into one cell of 1 m, nothing came in. The map was dry, and the balance showed no error.

**Cause.** The first step on dry ground is long, and its dose was over 1,024 m, which is 2^31 grains. The count wrapped to a negative number, which was skipped.

**Fix.** Inflows count their grains in 64 bits. The step's survey sees the depth after the forcing, so that period is taken again with shorter steps.
A dose of over 1,000 km, which the balance could not count, is refused with the advice to widen the inflow.
We did not let the first step allow for the inflows: it would be a second rule for what the review already does.

**Cost.** A few periods that are taken again.

**Test.** `test_a_large_inflow_at_a_point_all_comes_in` in `tests/flood_physics/test_forcing.py`.
