# One pass over a row, and slack water

## The problem

On real machines with AVX2, a cell of `coast` took 17 ns at the median, and the kernel was most of the forecast's time. The aim was twice the speed.
[The last attempt](flood-open-water.md) had gained 5%. **The aim is missed again:** on a busy Xeon with AVX2, whole commands are 1.16 to 1.22 times as fast.

| seconds of CPU, one run each, sharing a core | before | one pass | and slack water |
|---|---|---|---|
| the strip below, from 700 to 1,000 s. Loading takes about 1.3 | 12.4 | 11.5 | 10.2 |
| `coast` with 1,600² cells, 300 s | 10.7 | | 9.2 |

A small `coast` has other shares of land and sea than a large one. So we timed a *strip* of 8,192 by 320 cells, cut from `bench/coast.py --cells 8192 --seed 7`: rows 2,900 to 3,155, and 64 rows of canyons from row 900, with the tide on its west edge only.
At 700 s it is 54% films of rain, all with strides of 8. 22% is sea with a stride of 1, 2% takes short steps, and 15% is dry or wall.

| before, on a busy Xeon with AVX2 | share of the CPU | ns for each cell that it works on |
|---|---|---|
| preparing cells and stepping faces | 38% | 15 |
| moving, rain, judging, holding and peaks | 37% | 5 |
| short steps, their search and their copies | 7% | |

## The roofline

A held vector of 8 cells needs about 75 vector operations. Three ports at 2.3 GHz would do those in 1.4 ns a cell, or 2.7 beside a busy sibling thread. A stepped one needs about 450 more, which is 8 and 16 ns.
So both were near the limit of a shared core, and only fewer operations could help.

## One pass

Where nothing but one shower acts on a panel, one loop moves the water, adds the rain, judges and holds. The rain of boxes and of grids now comes as the same lines, for a panel's whole width.
A short test proves that a film's stride is 8, with 41 operations in all. The loop also notes the deepest water, so most boxes no longer search for it. The bits are the same.

| single runs side by side on that Xeon, seconds of CPU | before | after |
|---|---|---|
| the strip from 700 to 1,000 s, without the films' test | 11.4 | 10.4 |
| the same with it | 13.2 | 12.3 |
| the strip with no canyons, to 300 s | 8.7 | 8.0 |
| Test 8A; Malpasset, sharing a core | 15.3; 5.2 | 16.1; 5.4 |

We had expected the passes to take half as long, and they take four fifths. About a third of the loop's samples lie at fetches and at a row's first loads. The films' test gained nothing that we could measure on the Xeon.
**Rough terrain loses about 4%.** A branch around the notes of what is due was 2% more, and went. Neither trying films only after a quiet row, nor two passes where it does not rain, won the rest back.
The peaks are still a pass of their own, at 4%.

## Slack water

Between two cells that are deep and slow, only the pressure and the weather act at every step. Advection and friction come once in 8 steps, eightfold. The prototype did that up to a Froude number of 0.4, and failed the bound on accuracy 46 times over.
Such a stride gives the level a pulse, which grows with the square of the current, and a peak takes the top of it. So we kept the rule and narrowed it.

| change of peaks in a tide through a gap, 5 seeds, mm | RMS | worst cell |
|---|---|---|
| the bound: a step that is a third shorter | 0.046 to 0.061 | 0.12 to 0.17 |
| slack up to 125 mm/s | 0.017 to 0.026 | 0.18 to 0.84 |
| up to 40 mm/s | 0.008 to 0.017 | 0.05 to 0.82 |
| **up to 16 mm/s** | 0.005 to 0.010 | 0.03 to 0.10 |
| up to 0.01 mm/s, which is only rounding | 0.007 to 0.045 | 0.05 to 0.52 |

A second limit keeps the friction of one stride under 0.02% of the speed, for large cells and rough beds. Slack cells first reported their signal only with the stride. They now do so at every step, so the clock sees what it saw.

`peak_bound.py` has two more kinds of case: a weak tide on large cells, and a quiet lake. With the rule as it stands, on six seeds, the RMS change is within the bound in all cases, mostly by ten times or more.
On large cells it is 0.004 mm against 0.004 to 0.008, and does not depend on the limit, so it is rounding.

**Two worst cells exceed the bound:** 0.52 mm against 0.14 in one gap, and 10.9 against 7.2 on one coast, whose run takes one step fewer.
The scheme without the rule does the same, in the same cells, if Manning's n changes in its fifth or sixth digit: 0.51 and 10.9 mm. So we count them as rounding, and the rule is on.

On 112 real EPYC machines, a median cell took 8.3 ns without the rule and 5.8 with a first form of it, which had the limit of 125 mm/s. The stencil also differed between those two runs.

**The gain is only in water that hardly moves:** lakes, and a sea before the tide or a surge arrives. That is three quarters of the strip's sea at 700 s, since the large `coast` has inland seas and is short. A tidal sea that has run for hours gains next to nothing.

## Where deep water may lie

Deep water gave every box the reach of its short steps. The clock now also finds a height, from the levels of the deepest water, and only water on a lower bed takes them. So the ground tells which boxes read further than a cell.
On `coast` that leaves out the shelf. Water that becomes deep on a higher bed shows in the signals, and the next review that changes the step finds the height anew. A job of an earlier release goes on without it.

## Also tried

These ran side by side on an AMD EPYC, three times each. The same program varied by 20% there, so only the first row showed anything.

| change | result |
|---|---|
| faces at banks in a loop of their own, which spares the others' registers | Merewether 3 to 4% faster in each run. Kept |
| two plain stores in place of a masked one, at a row's ends | none |
| the films' branch marked as likely; no fetching ahead; the depths in a ring of four rows | none |

## What is left

- Films are half the cells, and are still moved and copied at every step. Moving them once in a stride would change the numbers.
- Water with a stride of 2 or 4 is never slack.
- The short steps copy their cells in and out, which costs as much as their arithmetic.

## Whole commands against the release

On an EPYC with AVX2, in a sandbox of their own: user seconds, as the median and range of three runs in turn.

| | `40150740` | `8b362320` |
|---|---|---|
| a strip of `coast`, land 7, 700 s | 14.1 (13.9 to 14.4) | 10.7 (10.3 to 10.9) |
| `coast`, 1,600 cells, seed 23 | 15.5 (15.3 to 16.2) | 13.5 (13.4 to 13.9) |
| Test 8A | 8.67 (8.56 to 8.78) | 9.03 (8.81 to 9.58) |
| Malpasset | 2.90 (2.68 to 3.07) | 2.96 (2.87 to 3.47) |
| Merewether | 9.05 (9.01 to 10.03) | 8.98 (8.79 to 9.45) |
