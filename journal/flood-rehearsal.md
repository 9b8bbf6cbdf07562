# A scenario is rehearsed before its grid is cut

Only the synthetic `basin` had a guess at where its water would be. A scenario file was cut as if every
cell were wet, so the benchmark was balanced and real forecasts were not.

## How much there was to gain

We ran six scenarios with 17 frames each, and counted from the frames the cells that each superstep would
step, with a dry cell as 0.04 of a wet one. The coast is generated: a sea, and a river with levees in a
narrow channel. The catchment is generated too, with a NODATA outline, a lake, two rivers and a storm. We
looked at it, and at the two finer cases, only after the design was fixed.

Figures are counts for the slowest pod and for its longest strip, relative to an equal share of an undivided
run. The exchange is every 500 steps, or every 20 on the two small grids. "Hindsight" plans from the frames
themselves, with no hedge.

| | cells | wet at the end | shape | even cuts | rehearsed | hindsight |
|---|---|---|---|---|---|---|
| Merewether | 416 by 321 | 34% | 4x6 | 1.63, 3.69 | 1.54, 2.53 | 1.51, 1.98 |
| Merewether, 4 times finer | 1,664 by 1,284 | 24% | 4x6 | 2.61, 5.77 | 2.54, 4.51 | 2.27, 3.97 |
| Test 4 | 400 by 200 | 100% | 4x6 | 1.36, 2.03 | 1.34, 2.02 | 1.35, 2.19 |
| Test 4, 5 times finer | 2,000 by 1,000 | 100% | 4x6 | 2.20, 3.58 | 2.19, 3.54 | 2.22, 3.70 |
| coast | 3,072 by 3,072 | 24% | 2x3 | 1.65, 3.54 | 1.48, 2.02 | 1.33, 1.63 |
| | | | 4x6 | 2.70, 6.22 | 2.05, 2.71 | 1.87, 2.54 |
| | | | 16x12 | 7.78, 11.49 | 4.42, 7.72 | 4.24, 7.47 |
| catchment | 3,072 by 3,072 | 21% | 2x3 | 1.78, 2.88 | 1.64, 2.13 | 1.43, 1.68 |
| | | | 4x6 | 2.84, 6.08 | 2.41, 3.00 | 2.22, 2.80 |
| | | | 16x12 | 7.96, 13.78 | 4.62, 8.00 | 4.39, 7.75 |

Test 4 spreads from a point over its whole grid, and no fixed cuts can follow that. On the six inputs, at
1x6, 2x3, 4x6 and 16x12, the longest strip was never longer than with even cuts. The slowest pod had up to
3.5% more work, on the finer Merewether at 16x12.

We timed 3,000 steps at 2x3 on six local machines, from the command to the results. The host was overloaded,
so these are rough. The coast took 16.0 and 15.6 s before, and 11.5 s after. The catchment took 13.3 s and
then 10.7 s. The later runs also [compress on threads](flood-files.md#results-were-compressed-on-threads).

## The hedge

A dry cell counts as some part of the mean cell. This is the longest strip on the coast at 4x6, and how much
longer than with even cuts it would be if every cell turned out wet. The second figure is also about how much
more memory its worker needs.

| part | the guess is right | all is wet | kept |
|---|---|---|---|
| 0 | 2.91 | 3.40 times | no |
| 0.25 | 2.55 | 3.05 times | no |
| 0.5 | 2.48 | 2.45 times | no |
| 1 | 2.71 | 1.78 times | yes |

At 16x12 the worst case was 8.1 times with no hedge, and 1.9 with the one that we kept. On the catchment it
was 2.3 there, the most that we saw. At 2x3 the hedge costs a quarter: 2.02 against 1.61. We pay that because
a worker that runs out of memory is worse than a slow one.

## Its cost

The rehearsal took 0.02 to 0.11 s of CPU on these inputs. A long forecast is rehearsed on fewer cells, and
stopped after a fixed count of steps, about 0.25 s. Time that it does not reach, also after an unstable step,
counts as wet everywhere.

The sample costs more, since one point can cost a whole compressed tile: 0.33 s of CPU at 3,072 cells on a
side, and 3.2 s at 12,288. Up to 32,768 on a side, it touches every tile of 256 by 256. So all workers share
the reading, in one superstep of the job, and each spends about what it will spend on its own strip. A
raster's overviews would be cheaper, but they are not in the fingerprint and may differ between machines.
