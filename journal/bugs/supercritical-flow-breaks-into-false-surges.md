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
