# What an input file means

## The problem

The first readers kept lists of bad words: a band whose unit was `ft`, a header with `cfs`, the code 3857.
Small files in forms that people had reported to other tools showed both ways in which such a list fails.
`centimeters`, `m3/h`, Mercator under four other codes and a header inside a comment all passed, with a wrong
flood and exit status 0. Meanwhile "Mühlbach" was refused, because the M before the ü counted as a unit.
Two of our own remedies gave a wrong terrain.

## What replaced the lists

| question | who answers | what we add |
|---|---|---|
| Is this text a unit, and how large? | UDUNITS | the trade's abbreviations, and a plausible range of sizes |
| Is a metre on this map a metre? | PROJ, by measuring a step east and north at the centre | a limit of 2.5% |
| Which way do heights count, and in what? | the band, the vertical system and CF attributes | they must agree |
| Which dimension is x? | GDAL's array interface | names such as `easting` |
| When was this local time? | the time zone database | nothing: a zone is never assumed |

Whatever is left open, the scenario can state. So every refusal has a way out that needs no other tool,
except for a grid that must be resampled.

UDUNITS alone is too willing. It reads `am` in "Pegel am Wehr" as attometres, `dam` as decametres and `t` as
tonnes. Hence the range of sizes. Even then "Foot Bridge" holds a unit. So a unit in brackets is converted, but
a unit among other words stops the run: converting it could be wrong in silence, and so could ignoring it.
The price is one line of scenario for a header such as `flow_cfs`.

## Convert or refuse

Units, direction and the order of axes are converted, because that is exact and local to a cell. Reprojection
is not. A warp inside the workers would make the terrain depend on each machine's libm and PROJ, and the bits of
a forecast must depend on its files alone. So the message gives a whole `gdalwarp` command, and the tests run
that very command and compare the terrain. Three details came from asking how following it could go wrong:

- Without `-dstnodata`, the new corners are ground at 0 m.
- `gdalwarp` may shift or rescale heights, and keep a label that is no longer true. So it gets `-novshift`, and the
  new line of scenario states the unit.
- Its view of an array ignores the names of dimensions. So `gdalmdimtranslate` goes first.

## Marks for missing data

-99 is a mark on land and a depth at sea, and the old rule refused every sea bed that passed through -999. Now a
customary number is refused only if no neighbour is near it. An undeclared 0 cannot be caught so, since cliffs do
stand beside a sea at 0.

## ASCII grids have their own reader

GDAL reads a word as 0, so each worker used to check the whole file, and then GDAL parsed it again. That could
not accept GRASS's `*` or a byte-order mark either. Our reader takes the place of GDAL's inside the process, so it
serves a mosaic's tiles too. It finds the ends of lines, and parses only the rows that are read.

## Other spellings

We rewrote three series, a grid and a scenario in 195 ways that spreadsheets, editors and typing mistakes
produce. None was misread. Five kinds of refusal did not name their cause, and were mended: an empty first
value, `#N/A`, thousands separators, units inside cells, and a spreadsheet's serial dates. A remark with a line
break inside its quotes is still refused, at that line.
