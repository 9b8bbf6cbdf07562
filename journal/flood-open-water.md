# A faster step in open water

## The problem

Once the machines stop waiting, the kernel is a forecast's time. The aim was `coast` twice as fast on one core, open water 2.5 times, and no published case over 3% slower.
A new rule could be on only if it changes peaks no more than a step that is a third shorter does. **Both speeds are missed, and that bound is kept:** what is in the product has the old bits.

## The roofline

A prototype counted these in a wet tile, for 16 cells and a step, with AVX-512 on a Xeon. An operation took 0.22 ns, a root 5.2 and a division 4.3.

| | the scheme | with calm faces in strides |
|---|---|---|
| instructions; vector arithmetic | 707; 354 | 319; 155 |
| roots; divisions | 4.3; 4.2 | 0.3; 0.6 |
| ns a cell: the two ports; the divider | 5.1; 2.5 | 2.2; 0.3 |
| ns a cell: best measured; with AVX2 | 7.0; 11.1 | 3.2; 6.2 |

So the kernel runs at 70% of its roofline, and a large gain must come from doing less. Of `coast` with 2,048² cells, faces took 29%, holding 14%, short steps with their copies 21%, moving 7%, rain 4% and peaks 3%.
About half of the samples in holding, moving, rain and peaks lay just behind a first load from a plane.

## Rules that do less

[The prototype](flood-calm-and-eased.patch) has two. Between deep, slow cells, friction and advection take strides of up to 8. And *easing* smooths the level once where short waves would be unstable, for a step 1.57 times as long.
`tests/flood_physics/peak_bound.py` holds a build against the bound. Its shorter step is a given one, so it also ends the strides, which loosens the bound in shallow water.

| change of peaks in mm: RMS; worst | the bound | calm strides | and easing |
|---|---|---|---|
| `storm-surge`, on cells of 100 m | 0.32; 5.6 | 0.24; 2.7 | off beside levees |
| steep waves, 3 seeds | 1.4 to 3.9; 11 to 40 | 0.6 to 0.8; 8 to 10 | 3.2 to 6.1; 39 to 228 |
| a tide through a gap, 3 seeds | 0.06; 0.14 to 0.27 | 2.6 to 3.2; 32 to 36 | 2.8 to 2.9; 31 to 32 |
| drawn coasts, 3 seeds | 0.4 to 1.1; 3 to 12 | 1.2 to 5.5; 9 to 19 | 2.3 to 6.8; 14 to 56 |
| speed on a sloshing sea, one run of 400 s | | 1.71 | 1.94 |

**Both fail.** We had expected only easing to. A slow tide hardly depends on the step, while a stride's error in advection is that of a step eight times as long. That is our guess at the 46 times in the gap.
For the same reason a given `time_step` should not get them. Neither is a switch: the prototype's loops cost rough terrain up to 8% even with its rules off.

The prototype had measured longer runs at 2.5 on that sea and 1.35 on `coast`. Strides for advection outside calm water passed all 80 cases with a formula, and raised peaks of `storm-surge` by 0.74 m. `test_finer_runs.py` now guards these cases.

## The same bits with less work

In deep, calm, level water the strides are 1, and the limits for bores, sills and films do not bind. [This patch](flood-open-water.patch) proves that for a vector with a few tests, and then leaves them out.
By count it saves a third of the arithmetic, so we expected 1.5 times the speed. The cells' loop took as long as before, with the same two roots. We did not find out whether the divider or the first cache holds it.

Two smaller changes are in the product. The passes over all cells fetch the rows that they read next. And the short steps clear only those planes that they do not set anew.

Variants ran at once on one core of a very busy Xeon. These are speeds by CPU time against the commit before, with AVX-512:

| | `coast`, 1,024² | a sloshing sea | Merewether |
|---|---|---|---|
| open water alone | 0.99 to 1.00 | 1.18, 1.21 | |
| and fetching | 1.03 to 1.04 | | |
| and less clearing | 1.03 to 1.06 | 1.09, 1.09; 1.18 with AVX2 | 0.95 to 0.97 |

Merewether has a given step, so the patch now serves only chosen ones. On a quiet AMD EPYC with AVX2, in turn, these are seconds of CPU for whole commands. All digests were the same.

| | before | all three |
|---|---|---|
| `coast`, 2,048², 450 s, six runs | 15.1 to 15.7 | 14.0 to 15.9, median 14.3 |
| the same with no trench, 1,024² | 8.7 to 9.3 | 8.3 to 9.2 |
| a sloshing sea | 11.6 to 12.3 | 10.3 to 10.6 |
| Test 8A | 8.7, 9.3, 8.6 | 9.1, 9.2, 9.3 |
| Malpasset | 3.1, 3.0, 3.1 | 3.9, 3.2, 3.2 |
| Merewether | 9.6, 10.1, 9.1 | 9.4, 9.9, 9.4 |

So the patch gains 13% on a plain sea and nothing on a shelf, and the medians of two published cases were 3 and 6% slower. It is left out. Apply it for forecasts that are nearly all deep water.

Its first form differed from the scalar loop where a river enters over the grid's edge, whose speed counts towards unrest. Only vectors of one lane showed that.
One loop for pushing, braking and filling, and the same with each stage a vector behind the last, were no faster than two loops.

## Against the release

The product, with the two smaller changes and with others to loading, ran in turn with `40150740` on that EPYC. These are medians and ranges of six runs in seconds of CPU, with equal digests. It has no AVX-512.

| | release | now |
|---|---|---|
| `coast`, 2,048², 450 s | 17.6 (16.8 to 18.6) | 16.8 (16.5 to 16.9) |
| a sloshing sea | 12.5 (12.2 to 13.0) | 12.6 (12.3 to 13.4) |
| Test 8A | 9.5 (9.3 to 10.0) | 9.6 (9.3 to 10.1) |
| Merewether | 10.0 (9.7 to 10.4) | 10.2 (9.9 to 10.6) |
| Malpasset | 3.3 (3.1 to 3.9) | 3.7 (3.3 to 4.5) |

So `coast` is 1.05 times as fast. Malpasset's median is 12% slower, within ranges that overlap, and we have not found out whether that is real. Carlisle was not timed.

## Not built

- One pass for moving, rain, judging and peaks. Each is the first to read some plane, so we fetched ahead instead.
- A reach for each trench, which needs tiles with a skew of their own. It is the likeliest gain left on `coast`.
