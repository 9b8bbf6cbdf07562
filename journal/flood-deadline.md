# Telling when a forecast will finish

## The problem

A forecaster's trial saw "17 minutes left" with 50 s to go, no progress during loading, and one mistake for each try, each after "rank 0, outside any superstep".
The time left was the simulated time to come at the mean pace so far. That fails in two ways:

- **A slow start.** Over a deep sea the first period takes steps four times shorter than the later ones, and it stayed in the mean for good.
- **A flood that spreads.** On `river-town` the first tenth of the simulated time takes 2.8% of the wall time, and the last 13.6%. No look at the past can know that.

## Options

The error in the whole wall time, once a tenth of it has passed, from traces of one run each on three cores:

| | river-town | storm-surge | Merewether | Test 4 | Test 8A | Carlisle | at 5 m | Malpasset at 7 m | 8A at 1 m | daily cycle |
|---|---|---|---|---|---|---|---|---|---|---|
| the mean pace | -52% | -29% | -31% | -63% | +14% | -38% | -51% | -2% | +25% | -32% |
| a rehearsal: wet cells, and 0.25 for any cell | -26% | +3% | -42% | -20% | +11% | +22% | +9% | -12% | +5% | -24% |
| cells within 14 of water, 0.25 for any, 2,000 a core | -23% | -3% | -36% | -30% | +45% | +12% | +9% | -9% | +45% | -14% |
| **wet cells, 0.3 within 56 of water, 0.13 for any** | +2% | +3% | -19% | -13% | +16% | +19% | +26% | +3% | +12% | +2% |

A rehearsal solves the same problem on patches of at least 7 by 7 cells, which is at most 1/343 of the work: 0.1 to 0.5 s for all of `--check` on the original grids.
It gives the wet area and the fastest signal at a hundred times. Only the shape of that curve is used. Its scale is the measured pace.

The third row was the best fit to eight small runs, and then missed by -28% to +37% on three larger ones. The last row was fitted to all ten, so its figures flatter it.
It also matches how the model works: a dry cell within a leg's reach of water is stepped, but cheaply. On three new inputs of 47 to 68 s it gave +16%, +6% and +19% at a tenth,
and at most 7% from a quarter on. Test 8A stays poor, with -28% at 30%: it has a jet from one cell that no patch can show.

Strides then made shallow water cheaper, so the weight of any cell went from 0.13 to 0.2. At a tenth, under `polder run`:

| | coast | storm-surge at 12.5 m | river-town at 2.2 m | Carlisle at 5 m | 8A at 1 m |
|---|---|---|---|---|---|
| 0.13 | -2% | +14% | +16% | +37% | -23% |
| 0.2 | +33% | -3% | -13% | +32% | +1% |

The work of `coast` is even, so its two figures show the noise of two seconds of pace on a busy host. Carlisle misses the aim of 20% with every weight, and is within 5% from a quarter on.

The pace is that of the later half of the run so far. With the last three quarters or more, the first step of a cloudburst stayed in it, and Test 8A was 80 to 100% off.

Not built: fitting the weights during the run, since steps and wet cells rise together early on. And a rehearsal on rank 0's own thread, for which every machine would wait.

## What it costs

Each worker samples at most 8 by 8 cells of a patch, and there are at most about 40,000 patches, so rank 0 gathers about 2 MB once, through the pods' first workers.
They are in its saves until the rehearsal is done. Its result is an observed value of 408 bytes. Rank 0 could not read the samples by itself, since that would decode every tile of the terrain.
On `coast` with 1,600 cells a side, a run took 5.77, 5.69 and 5.67 s, against 5.78, 5.61 and 5.51 s before this, the records and the surge.

## The steps of `--check`

With the patches' own currents, the steps came out 5 to 17% too few. A patch's fastest cell is taken to be 1.6 times as fast, which leaves 0 to 13%.
A patch's bed is halfway between its mean and its lowest cell, so that narrow rivers keep their course. A levee keeps the faces on the lines between the patches' middles, which leaves no gap.

## All mistakes at once

Each key and section is read in an attempt of its own. One that needs the result of a failed attempt, such as the terrain, ends without a word, so no mistake brings others with it.
Moving the terrain into such an attempt changed the order of the scenario's fingerprint, and shut out the saves of 0.3.0 until `test_saves_of_0_3.py` was run.

## A longer look at the pace

This trial is not in 0.4.0. Early in a short run the later half is a second or two, and one stall moved the forecast for Carlisle from -2% to +30%.
We tried seven rules on the traces of seven runs. All but the first tenth of the run did better than the later half on each. The median of five fifths was better still on most, but would overlook a lost machine for half of a long run.
So we built a pace over at least a minute, or nine tenths of a shorter run, and tried it on new sizes. Each ran once as `--shape 4`, on four cores of a busy host:

| | seconds | the error at a tenth | the worst from then on |
|---|---|---|---|
| Test 8A at 1 m | 23 | -1% | +16% |
| Merewether at 0.5 m | 12 | +1% | +13% |
| Test 4 at 2 m | 32 | +6% | -8% |
| Malpasset at 4 m | 65 | -26% | -26% |
| `coast`, 1,800 cells a side | 35 | +31% | +32% |
| Carlisle at 5 m, for 16,000 s | 41 | +25% | +25% |

**Three of six still miss the aim of 20%,** though all were within it at a quarter, a half and three quarters. So the pace is not the whole cause. On these traces the median was up to 93% off.
Not yet tried: scaling the rehearsal's wet cells by the real ones, and weighing cells by their strides.
