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
5.02 m/s. Flows that should pass 1.5 then stood too deep, by (Froude / 1.5)^(2/3).

A save of `cd084d8` goes on with this scheme, so the clock keeps its bytes and a period its last pass
(`tests/flood/test_format_2.py`). Up to seven steps of grid rain and infiltration that it had put off are not made up for.

**Cost:** A face takes two more divisions and one more square root: about 65% more CPU time on wet cells, in one run on a busy host. All digests change. Merewether takes 19,782 steps for 19,665,
and its worst gauge is 0.121 m from TUFLOW for 0.126 m.

**Test:** `tests/flood_core/step_test.cpp`, `FastFlowKeepsItsNormalDepth`.

## Flows that should pass 1.5: what failed

We first tried raising the cap to Manning's speed for some slope S, wherever that is the greater. Rules that see only a face's two cells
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
many. We guessed, wrongly, that a cure needs advection.

## The cure: a front must not start from rest

The program overshot even under the cap: by 48% with 2 m2/s at once on a dry slope of 3%, with cells of 1 m. That was the same fault as the surges
above. A face's inertia went by its own old flow, so one that a front had just reached had all of it. It needed seconds to gather a speed at which the front
crosses a cell in a fifth of one, and the water piled up behind.

- Inertia now goes by the normal speed for the bed's fall too, which a face knows before it flows.
- The cap rises to 1.1 times that speed, and less as the lower cell is the deeper one. That goes by the ratio of the depths.

We ran 456 slopes of 0.3 to 30%, with cells of 1 to 30 m, 0.05 to 8 m2/s and n of 0.012 to 0.04. Half got their flow at once.

| | peak over 1.1 times normal | worst peak | final depth over 2% off | steps |
|---|---|---|---|---|
| before | 282 | 4.88 | 296 | 1.23 million |
| the cap's fall less twice the difference of the depths | 7 | 1.88 | 10 | 1.56 million |
| the cap by their ratio | 0 | 1.00 | 0 | 1.55 million |

A difference of depths makes the cap far too stiff where the water is many times deeper than a cell's fall. On 36 planes at an angle to the grid, the worst
peak went from 8.1 to 1.07 times normal.

How fast the cap closes is a compromise. In plain proportion to the ratio, the head over 16 weirs of one cell fell by up to 27%. Three times as fast, final depths on jagged slopes
depended on the step by up to 15%. We took about twice, where a trial gave 16% and 3.5%. The heads that fall are those of weirs with fast, shallow water below them.

On slopes so jagged that the bed rises at many faces, a sudden flow still overshoots as it fills the hollows. Over 32 such cases that is about half of what it was, and in some it is more.

**Cost:** 40% more CPU time on wet cells (`--synthetic wet --cells 512 --steps 3000`, twice on a busy host). Steep ground takes more steps, and may refuse a `time_step` that
it took, since its currents are faster. Merewether keeps its step of 0.05 s and its 0.121 m, and takes 20,297 chosen steps for 19,782. All digests change.

**Test:** `tests/flood/test_steep_slope.py`, and `SteepSlope` in `tests/flood_core/step_test.cpp`.

## What that cure broke: lakes and crests

A second look at it, on other ground, found three faults.

- **False waves in a lake.** Deep water over a steep bed has a great normal speed, and a wave switched nearly all of the face's inertia off and
  on. With a slope running into a lake, the level differed by up to 2.08 m along the lake, where it had differed by 0.08 m. The normal speed now
  counts only in proportion to the loss of depth downhill, which is whole at a front and none in a lake. The worst of those 12 lakes has 0.03 m.
- **Heads over weirs and levees fell,** by up to 28% over 24 weirs and by 35% over a levee. Two cells cannot tell a crest from a slope. So the cap goes
  by a face's chute: its fall, up to four times the fall that leads to it. Those heads are again what they were before the cure.
- **A refusal could advise a step that was refused too,** since the advice assumed a Froude number of 1.5.

The fall that leads to a face is beyond the stencil's reach, so the chutes are a constant of their own. A save names a stencil's constants, and those
of `cd084d8` would not open with one more. `InSaves::kUnnamed` is there for that.

What failed:

- A cap that also went by the surface's fall was too stiff, and left 2 of 144 slopes swinging by a third.
- A cap by the chute alone, without the ratio of depths, let a chain of pits in a diagonal valley slosh to 5.3 m, for 3.6 m.
- Asking the next face to fall too cured that, but left peaks in such valleys higher than the ratio does.

Valleys at an angle and jagged slopes [still overshot](hollows-overshoot-and-slosh.md). Final depths on jagged slopes
are 2% greater than with the face's own fall.

**Cost:** 4 bytes a cell, and a second reading of the terrain whenever a worker loads it. Wet cells took 9 to 38% more CPU time than with that cure, in three runs on a very busy host. Merewether takes 20,237 chosen steps. Digests change.

**Test:** `SteepSlope` in `tests/flood_core/step_test.cpp`: `RaisesNoFalseWavesInTheLakeAtItsFoot`, `BelowACrestDrawsNoMoreOverIt` and `RefusesALongStepWithOneThatDoes`.

## Saves with a step that is now too long

The releases did not check a given `time_step` against currents, and a job cannot change its step. So their saves on steep ground were refused on a resume. Such a job now
goes on, and its step holds those currents back, as it did. It is known by its saved digest of the inputs, to which new jobs add 1.
`tests/flood/test_format_2.py` resumes one of `cd084d8`. No save of `b48aecc` on such ground was tried.

**Since 0.4.0** the rule that this entry describes is gone, with the scheme that needed it: see [the full equations](../flood-staggered.md).
