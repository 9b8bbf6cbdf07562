# A sudden flow overshot in hollows, and chains of pits sloshed

**Found by** independent testing of the fix for fast flow, by a model.

**How it showed.** In V-shaped valleys at an angle to the grid, peaks stood up to 30% of the greatest depth above the final ones, and some never settled. A bore
from 4 m into 2 m peaked at 3.4 m, and at 4.0 m with short steps, for 2.9 m. A scratch solver of the full equations has no overshoot in those valleys.

**Cause.** A face across the current kept all its inertia, so water swung from side to side. And without advection, nothing takes energy out of a bore or a jet.

**Fix.** Inertia goes by the whole current, and not by the face's part of it. In a current the lead grows to that of a viscosity of twice the
speed times the cell's size, as far as the step has room. Neither changes a steady flow.

| 12 valleys, with no limit at their stair steps | mean overshoot | worst | worst swing at the end |
|---|---|---|---|
| neither | 27% | 81% | 2.25 m |
| the whole current | 12% | 57% | 1.59 m |
| a viscosity of half the speed | 12% | 24% | 1 mm |
| both | 5% | 19% | 1 mm |
| **both, with twice the speed** | 3% | 10% | 1 mm |
| with four times | 4% | 16% | 1 mm |

Six jagged slopes in two dimensions overshoot by 2% on average and 8% at worst, for 13% and 22%. What is left is the filling of single cells that are deep
beside the flow. Added to the lead, and not in its place, the viscosity took too much from a low wave in deep water.

The run-up of a wave on beaches of 2, 5 and 20% is 0.81, 0.54 and 0.76 m at any step. It was 0.68 to 0.82, 0.60 and 0.78 m. The scratch solver, which
is of the first order and damps waves, has 0.88, 0.48 and 0.58 m. Water in a parabolic bowl keeps 95% of its swing over one period, as before.

**Cost.** One more division at a face. Five fused operations are now plain ones, which saves the scalar loop as many calls: it took 15 to 40% less time, in three pairs of runs on a busy host. Digests change.

**Test.** `Hollows` and `Bore` in `tests/flood_core/rough_ground_test.cpp`.
