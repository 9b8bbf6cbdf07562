# A first use of the daily cycle, from the manual alone

The trial began with the README and `docs/`, and with no look at the source, the tests or this journal. It followed the manual's two
cycles by hand, and then made a catchment of its own: a straight valley of 100 by 60 cells, with a river in local summer time, a radar cube,
a tide at two points, a soil raster, a hazard and a line. All ran on three cores of a busy host.

## Against arithmetic

| | by hand | the model |
|---|---|---|
| the example's rain on Monday, m³ | 147,456 | 147,457 |
| radar rain of 12 hours, m³ | 48,000 | 48,001 |
| a live cube that adds 30 mm/h for 2 hours, m³ in all | 240,000 | 240,002 |
| 10 mm/h for 12 hours, from a state edited to be three years old, m³ | 288,000 | 288,000 |
| the channel's depth by Manning's formula, m | 0.3327 | 0.3324 |
| the level between two tide points, m | -0.0414 | -0.0417 |
| the discharge across the line, m³/s | 20, less a little that soaks away | 19.98 |
| the hazard rating, from the greatest depth and speed | 1.429 | 1.429 |

A hot start on six machines had the rasters of an unbroken run, byte for byte. So had a run that was stopped on six machines, lengthened and
resumed on one. `--repeat` gave every file of a run that had taken three updates and refused five. Of 53 spreadsheet forms of a dated
series, 34 gave the expected rows, and 19 were refused. None was misread.

## What got in the way, in the order met

| seen | done |
|---|---|
| The example took 83 s and 249 s | It has cells of 8 m, and takes 22 s and 46 s. On 16 m it would end before a reader had typed the update |
| Results had only seconds since the first cycle's start, though all input had dates. The map's title, the only word of how old `so_far` is, had three digits of hours | Tables have a `date`, and the title has the date |
| Each message about input begins with `rank 0, outside any superstep`, or a line of our source | Left. The runtime says where any program failed |
| A state of a shifted or coarser terrain was refused with advice to warp its `east_flow` to a GeoTIFF, which cannot be a state | It is named as another terrain's, with both grids |
| A state of a larger terrain was cropped without a word, and the balance hid the lost water | Refused alike |
| A state of a terrain with the same cells and other heights is taken | Left, as a breach or a new survey needs it |
| A `start` in the wrong zone was refused, but not shown in UTC beside the right one | It is |
| An update with the wrong year, or wholly in the past, got `took the new rain.csv` | The line adds that it changes nothing. One that is an hour off cannot be noticed |
| After a stop, the tables were up to a few seconds of wall time old. A run of 4 s had no `so_far` | Left: a program does not hear of a stop |
| A longer `duration` for a job that had just finished ran it all again, without a word | The launcher says so, and why |
| Tomorrow's `duration` must be worked out in seconds from the first cycle's start | Left. A wrong one that is too short gets the right number |
| A classic netCDF file that lacks fewer bytes than its header has passes the check of its size, and its last values read as 0 | [Refused](flood-forcing.md) |

Times in messages also had six digits, which would have become `1.03681e+06 s` on the twelfth day.

## The cost of results so far

Short runs had become up to 1.7 s slower. A trace of `examples/river-town` showed all workers but rank 0 done with `so_far` in 0.1 s, and
rank 0 in 1.3 s. The state was not the cause: the map was. In a run of 200 simulated seconds, 38% of the samples were in Cairo's PNG
encoder and 11% in its best filter. libpng's fast mode and the bilinear filter make the file 0.9 MB in place of 0.7 MB.

| three runs each, in turn, at a load of about 160 | before | after |
|---|---|---|
| 200 s in one process, with one map: user CPU, s | 0.66, 0.63, 0.66 | 0.32, 0.34, 0.40 |
| the whole example on `--shape 2x3 --local 6`: wall, s | 17.4, 18.2, 19.4 | 19.9, 16.8, 19.8 |

So each map costs 0.3 s less, and such a run draws two or more. The second row is too noisy to show it.

## Two things that were left behind

**`so_far` under `--collect`.** Copying deletions would not do. The host that wrote the folder may be gone by the end, and a host whose
scratch is cleared would delete results that had been collected. So the folder carries a mark, and the launcher removes marked folders once all has arrived.

**A Zarr file that a killed worker had half written** had a random name, which nobody could find without listing a folder of all frames. A fixed
name would let a machine that was given up for lost publish its successor's half. So names stay random, in a hidden folder for each
worker. The worker removes that at the end of each write, which its replay reaches too.
