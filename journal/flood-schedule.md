# A forecast in one advance

## The problem

On 448 real machines `coast` took 208 s where its kernel needed 38. The first 52 s covered 115 of the 1,500 simulated seconds. Every period ended the stencil's advance, so all machines
stopped, and each threw away what it could have run ahead. The status stood still for 52 s through one crash, as it moved only with whole periods.

A trace of the clock showed how little those stops decided. On three coasts of a million cells, all alike:

| steps of the period | 4 | 16 | 16 | 32 | 64 | 128 | 256 | 512 | 544 |
|---|---|---|---|---|---|---|---|---|---|
| step, s | 0.231 | 0.461 | 0.922 | 0.981 | 0.980 | 0.978 | 0.975 | 0.972 | 0.976 |
| reach | 1 | 4 | 8 | 9 | 9 | 9 | 9 | 9 | 9 |

The first review found the common depth that the water at rest would have given. After the third, the step changed by under 1%. And the first cuts were made before any cell was dear.

## The start

The clock now sounds the water before the first step. **Our first version took the long step at once, and that was wrong.** We thought that level water has no quick waves to damp.
But a level or an inflow that begins with a jump makes them. These are the errors of the peaks against a given step of 0.1 s, in the worst cell, beside water of 500 to 800 m:

| m | stages as periods, as before | the long step at once | **stages within the first period** |
|---|---|---|---|
| a trench, and a level that jumps by 0.5 m | 0.179 | 0.333 | 0.182 |
| a trench, and 5,000 m³/s at once | 0.103 | 0.523 | 0.087 |
| a canyon, and that level | 0.202 | 0.348 | 0.199 |
| a canyon, and that inflow | 0.109 | 0.277 | 0.109 |

So the stages stay, but they are planned: the step doubles every 16 steps of a first period of 64, whose reach is already the last. That costs about 20 steps, and no stop. It also suits a hot start.
Currents are not sounded, so a hot start with strong ones takes that period twice.

## The band

A review keeps the step, the common depth and the planned length of the next period, unless the best pace is over 2% higher or 5% lower, or the deep water has outgrown its short steps.
The steps of later periods are then known beforehand, so one advance takes up to 32 reviews, and a worker that starts again can wind its clock through them.

A review inside the advance only ever says "as planned". For all else it ends the advance and changes nothing, and the old code takes the survey again. That costs one collective at a stop,
and leaves one home for retakes and news. It also lets jobs of earlier releases go on: they are those that plan no reviews. Taking over their saves would have needed a reading of every place where one can fall.

Tables were due at nearly every period, so they now travel in the review, as two swaps. An `all_gather` would have given every worker all ledgers.
Held frames are taken at a review with no collective.

The share of the work in the status now moves with each superstep. We first moved the simulated time too, but people take that for a promise that its frames and tables are final.

## What each change gains

These are counts for `coast` with 600 cells a side and 1,500 s, on seed 11. The host was too busy for wall times, so none of this has been timed, on one host or on many.

| | advances that the clock needs | periods, each with a `keep` | steps |
|---|---|---|---|
| before | 9 | 9 | 1,572 |
| the sounded start alone | 5 | 5 | 1,573 |
| the band alone | 4 | 9 | 1,543 |
| both | 1 | 5 | 1,544 |

The band's step happens to fit 51 times between two reports, where the old one needed 52.

The 75 physics cases are mostly violent, and show what the two changes of the clock cost. On seed 5 all pass, in 131,575 steps where they took 130,070. As many periods are taken again as before.
Most of their reviews still change the step, so a flood that changes quickly gains little.

## The cost of deep water

A sea of 1,200 cells square and 24 m, with 0.2% or 30% of it deep, took 7.2 and 11.7 s of CPU with 9 short steps, and 10.8 and 18.1 s with 17. Those are single runs on a busy host.
So a short step costs about 0.21 of such a cell's step. We tell the stencil 0.25, since most other cells take strides and are cheaper than that sea.

## Not built

- **Stepping through any recovery.** A review needs every machine, so the others get only as far beyond it as they can bank. At a reach of 9 that is a ninth of the usual steps.
- **A charge for the reach in the choice of the common depth.** The short steps are about 1.9 times the ratio of the waves' speeds, so the reach times the pace hardly depends on the common depth.
  On `coast` a charge of 0.1 for each cell of reach adds 0.20 of the full pace at 28 m and 0.18 at 110 m, where the rest of the work differs by about 0.17. The choice stays. The charge could only turn short steps off, which doubles the time on one host.
- **Keeping less often than reviewing.** `coast` now has five copies in 1,580 steps, each worth 5 to 8 steps. Half of them would save 1%, and a retake would go back twice as far.
- **Frames in a shared folder, inside the advance.** A `Mosaic` writes and publishes in loops of the job, and its replays rest on them. Such a frame still stops all machines twice: to write it, and to show it when its period stands.
- **Rasters so far** stop all machines too, for at most 4% of a run.
- **Quicker last files.** A profile of 10 million cells has about 170 ns a cell for them, spread over deflate, LZ4, copies and page faults. No part is large enough.
