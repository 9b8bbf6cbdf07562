# Rain from a radar, and what a warning needs

## The problem

The only way to give a radar's rain was a box for each pixel. Every box of cells looked at every rain in every step, and every step
worked out every rain's depth by two searches of its series. With 15,876 boxes a step took 5.9 times as long as with none.
The target for a grid was 15% of a step.

All figures are from one core of a Zen 5 with AVX-512, on 1,008 by 1,008 wet cells of 10 m, with results kept. Other work held the
host's load between 60 and 115, and one program's CPU time varied by 40% between runs. So a share is that of `perf`'s samples in the
new functions, over those in the kernel and the peaks of the same run.

## One index for boxes and pixels

Grids have since left this index: see [flood-loading.md](flood-loading.md#rain).

Columns are cut into strips of 128, and each strip into bands of rows that are alike. A box of cells fills one line with what a row gets,
adds it to all rows, and fills a strip's part again only where a band begins. A patch's depth in a step is two multiplications, since
all rates are steady through a *spell*, which is made again only when some rate changes. The arithmetic is the old one, so no digest changed.

We weighed two other forms on paper. A constant field of pixel numbers costs a gather for each vector and room in the cache. Bands across
the whole machine change in every row once the radar lies askew, because some boundary always moves.

| share of a step | in every step (`bffa2ef`) | in every eighth |
|---|---|---|
| pixels of 1 km, along the grid | 13% | 2% |
| pixels of 0.01 degrees | 13% | 2% |
| pixels of 80 m, along the grid | 27% | 5% |
| pixels of 1 km, turned by 8 degrees | 26% | 4% |
| pixels of 250 m, turned by 8 degrees | 63% | 12% |
| infiltration from a raster | about 50% | 9% |
| 15,876 boxes | 22% | |

The pass that adds the line is 10% by itself, however plain the rain: it loads the bed and the depth from the second cache again. We had
guessed 5%. Moving it into the kernel would have doubled the kernel's eight loops, and left the turned grids over the target.

## Every eighth step

A radar's rate is a mean over minutes, and a step is a second. So grids and infiltration act in every eighth step, counted back from
the next report, and at the end of a period. Every report is then complete, and a run that goes on from a report has the same steps.
The fastest water needs four steps to cross a cell, so the lag shrinks with the cells.

What it costs, for an hour of 100 mm/h on 200 by 200 cells of hills, as a grid against a series:

| cells | deepest | difference in greatest depth: mean, worst | in outflow |
|---|---|---|---|
| 2 m | 0.61 m | 0.05 mm, 0.3 mm | 0.001% |
| 10 m | 1.88 m | 0.2 mm, 0.6 mm | 0.04% |
| 50 m | 3.74 m | 0.6 mm, 5.5 mm | 0.17% |

Boxes still act in every step, because the benchmark's basin has one and its digests are the record.

Those shares leave out reading the file, and the peaks that rain keeps raising. For the whole cost, we took all of a run's samples in 6,000
more steps, over the kernel's. Plain CPU times, as medians of seven turns, are beside them, and varied by 20% either way.

| added to a step | over waves: samples, CPU time | over a lake at rest, whose peaks never change |
|---|---|---|
| pixels of 1 km | 1%, 0% | 9%, 7% |
| 1 km, turned | 2%, 16% | 10%, 22% |
| 250 m, turned | 10%, 33% | 18%, 19% |
| 15,876 boxes | 22%, 31% | 29%, 13% |

So a turned grid whose pixels are only 25 cells wide can miss the target. Its bands are one or two rows high. Keeping only what changes
from one band to the next would be the next thing to try.

## Reading little

Depths come in whole grains, by rounding a running total. For a grid that total starts again with each period, at an error of at most
0.24 micrometres a period. Otherwise a machine that restarts, or whose cells move, would read all earlier periods.

Reading on demand would find a hole in hour 29 after 29 hours, and the mended scenario could not resume. So each machine reads its pixels
of all periods once before the first step, and not again after a crash. For 7,000 by 7,000 cells and 360 grids of 1,100 by 900 pixels, that
took 0.26 s with chunks of 256 pixels square, and 2.1 s with a chunk for each grid. The index took 0.04 s.

## Another projection

Terrains are refused rather than warped ([flood-inputs.md](flood-inputs.md)), since PROJ's last digits depend on the machine. That will
not do for a file that comes every hour, and `gdalwarp` drops its time axis. So PROJ places at most 65 by 65 nodes, rounded to a 4,096th
of a pixel, and exact arithmetic does the rest. The nodes are in the inputs' fingerprint, so a machine that still differs is refused.

## What a file leaves open

A depth with no bounds may have fallen before its time, after it, or since the model began, and agencies use all three. A longer interval may
be a lost scan or a model's change from one hour to three. Each guess would be wrong in silence, so the scenario must say.

## Live grids

A series' new rows travel to all machines and into the saves. A cube is too large for that, so rank 0 copies it under a number made from
its content, checks the copy over the whole terrain, and sends the number. Each version is laid over the earlier ones for the times that it
has. Cutting at the time when it was taken would have restarted a period's rounding, so that even an unchanged period gave other bits.

Classic netCDF reads as zeros beyond its end, so half of a download was a dry forecast. We first held its size against its arrays', which let a cut
within a header's length of the end pass. The header is now opened in memory twice, before different padding, and each array's last value must be the same.

## Tides

Weights by the distance to the two nearest points jump where the second changes, and a jump in a held level drives a current. The nearest
place on a line through the points is linear along any straight coast. The place fits in the 32 bits that named a mask's level, so it
costs no memory. With 400 points in the columns of one file, each parsed all of it, and a worker took 18 s to start. The last table is now kept, which makes that 4 s.

## Speed and hazard

The mean of a cell's two flows over its depth is huge in a cell that is just getting wet. Over the greatest depth around, it hides the
current on an overtopped road. What *leaves* a cell, over its own depth, is right in both places, and the scheme's cap bounds it.
Our first version took the flow that enters a cell on an open edge over that cell's depth, and gave 7% too much in a steady river.

As a plain loop that the compiler made into vectors, this added 63% to a step, and in aligned vectors 32%. A front passes a cell in four
steps, so it cannot be left to every eighth. It is off unless the scenario asks.
