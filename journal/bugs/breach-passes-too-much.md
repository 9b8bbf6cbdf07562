# A breach with little or no sill passed too much (open for wide ones)

**Found by** us, while checking the [fix for weirs](weir-passes-too-much.md).

**How it showed.** A lake ran through a gap of 1 or 5 cells onto a dry plain. With a sill of 1, 0.3, 0.1 and 0 m, the flow was 1.07, 1.3, 1.8 and 2.6 times
the weir formula's.

**Cause.** Without advection, water loses no level as it speeds up into a gap. Only a face that climbed had a crest. [Advection itself failed](dam-break-on-a-slope-runs-too-fast.md).

**Fix.** A gap is a crest as high as its banks (`apps/flood/core/gaps.cpp`). A cell lies in one if:

- A line through it, in one of 16 directions, meets banks of 0.5 m within 32 cells, and they go on for as long again.
- The ground up to 16 cells before it is level for three times that width. So a stream that passes a bridge within its own banks is left alone.
- No other gap faces it across that ground. Without this, each crossing of a town's streets was a weir, and a town on 2% stood 0.60 m deep, for 0.45 m in the full equations.

A crest's sign now tells which way it holds, and its limit also binds on a chute.

Along the grid, breaches of 1 to 20 cells pass the formula's flow within 10%. Of 24 at 0 to 45 degrees, those of 6 and 12 cells passed 0.82 to 1.12 of it, and those of 3 cells 0.63 to 1.04.

We compared final depths with a scratch first-order solver of the full equations, on cells half as large. These are root mean square differences in m, before and after:

| slope | 0.3% | 2% | 8% |
|---|---|---|---|
| an embankment with a gap | 0.23, 0.08 | 0.23, 0.07 | 0.13, 0.05 |
| a town of blocks | 0.48, 0.47 | 0.15, 0.05 | 0.12, 0.09 |
| a winding channel | 0.20, 0.11 | 0.19, 0.19 | 0.20, 0.20 |
| random hills | 0.24, 0.23 | 0.26, 0.21 | 0.10, 0.11 |

**Still open.** A gap that fails those tests passes what it did: 1.8 times too much with 34 cells. Wider ones would need a longer search at every cell.

**Cost.** Loading a terrain takes 0.25 µs more for each cell of the synthetic ground, and 2.5 µs on random hills, on a busy host. It reads 149 cells around a worker's box, for 33.
A step has one more instruction for each face. Digests change where there are gaps. Merewether is 0.054 m from TUFLOW for 0.114 m, in 20,694 chosen steps for 20,381.

**Test.** `tests/flood/test_weir.py`, where the wide breach is an expected failure, and `Breach` in `tests/flood_core/rough_ground_test.cpp`.

**Closed in 0.4.0** by the staggered scheme, which replaced the rules and the expected failures above. Breaches of 20 and 34 cells pass 0.88 and 0.86 of critical flow, for a true 0.84: `test_a_breach_passes_the_flow_of_its_contracted_jet` in `tests/flood/test_weir.py`.
