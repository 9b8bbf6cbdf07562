# Fast, steady flow broke into false surges

**Found by:** independent testing of the forecast, by a model.

**How it showed:** A street of 2% slope that should carry 0.26 m showed 1.68 m, and 13.4 m with steps of 0.02 s.

**Cause:** With no advection the equations are unstable once a flood wave, at 5/3 of the current, outruns their own waves: from a
Froude number of 0.6 on. Only the step's cap bounded the growth.

**Fix:** Fast water has less inertia, so that the squared speed of its waves is at least 7 times the current's. A steady flow is
not changed by that. A face's flow is also limited to a Froude number of 1.5 in the cell that gives it, so that a step can follow
the film on a brink.

We first tried a cap at critical flow alone. In one dimension it left surges of 2.4 times the depth at a Froude number of 0.96,
and made every supercritical sheet too deep. A factor of 3 or 4 in place of 7 left overshoots of a third. With the current taken
over the greater of two depths, a front heaped up: 19 of 120 steep random slopes differed by over 3% from a step ten times
shorter, 9 with a factor of 12, and none with the mean depth. A cap of 2 refused Merewether's own step of 0.05 s, for one face at
5.02 m/s. Flows that should pass 1.5 stand too deep, by (Froude / 1.5)^(2/3).

A save of `cd084d8` goes on with this scheme, so the clock keeps its bytes and a period its last pass
(`tests/flood/test_format_2.py`). Up to seven steps of grid rain and infiltration that it had put off are not made up for.

**Cost:** A face takes two more divisions and one more square root: about 65% more CPU time on wet cells, in one run on a busy host. All digests change. Merewether takes 19,782 steps for 19,665,
and its worst gauge is 0.121 m from TUFLOW for 0.126 m.

**Test:** `tests/flood_core/step_test.cpp`, `FastFlowKeepsItsNormalDepth`.

## Still open: flows that should pass 1.5

`tests/flood/test_steep_slope.py` expects to fail at Froude numbers of 2 and 3.

We tried raising the cap to Manning's speed for some slope S, wherever that is the greater. Rules that see only a face's two cells
kept the old cap at a drop of over a quarter of a cell (in some runs a half), as a brink. These figures are from scratch loops around the
scalar `step_face`, with simpler edges than the model's. None of the rules went into the vector kernel.

- Merewether ran for its first 200 to 400 s. Its step of 0.05 s allows 5 m/s.
- The 120 slopes are rows of cells of 1 to 10 m, at 3 to 20%, with 0.1 to 2 m2/s, n of 0.02 or 0.04, and Froude numbers over 1.5. Half
  get their flow at once, and half over 1,000 of their 4,000 steps. In a step the normal current crosses 0.15 of a cell. A surge is a peak
  over 1.1 times the final depth.

| S | Depth over normal, at Froude 2 and 3 | Merewether's fastest face | Slopes with a surge | Worst peak over today's |
|---|---|---|---|---|
| none, as today | 1.21, 1.59 | 4.44 m/s | 17 | 1 |
| no cap but at brinks | not run | 8.54 m/s | not run | not run |
| the bed's, with the lesser depth | 1.00, 1.00 | 5.09 m/s | 108 | 3.6 |
| the gentler of the bed's and the surface's | 1.00, 1.00 | 6.90 m/s | 31 | 2.4 |
| the same, and at most 6% | 1.01, 1.32 | 5.47 m/s | not run | not run |
| the gentlest of those two and the bed's one face upstream | 1.00, 1.00 | 5.45 m/s | 31 | 2.5 |
| the bed's, less the difference of the depths | 1.00, 1.00 | 4.82 m/s | 50 | 2.8 |
| the bed's, less three times that difference | 1.00 or 1.21 by the step, 1.00 | 4.28 m/s | not run | not run |

Only the last two keep Merewether's step, and both make false surges: the last peaks at 2.2 times the normal depth at a Froude number
of 2, under a slow rise. Our reading is that they hold a front back while the water behind it runs free. So the cap stays.

Brinks are not what stands in the way. Merewether's fastest face is mostly on a smooth road that falls by 7 to 12%, as the front
passes (rows 333 and 334, column 116). Without advection, water there takes its normal speed within a cell, where real water needs
many. A cure probably needs advection.

## Still open: a sudden inflow overshoots

The program has such surges too, with the chosen step. We gave 0.5 or 2 m2/s at once to 24 dry slopes of 3 or 12%. On 6, the greatest
depth was over 1.1 times the final one. The worst was 1.48, with cells of 1 m, 3%, 2 m2/s and n = 0.02. None of the 8 with cells of
10 m overshot. We did not find the cause. The same test file expects this to fail.
