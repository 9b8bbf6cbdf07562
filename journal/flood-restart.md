# A forecast's restart, and the size of its first save

## The problem

On 448 one-core machines, a replacement took 2.9 to 5.5 s from its fetched save to its first round on `coast`. The first save was reported as 160 to 260 MB, against 10 to 14 MB on `wet`.

We reproduced it with 3,900 cells square as `--shape 2x27 --local 6`, with the spare on a core of its own. So a machine has nine workers and 2.5 million cells, as it had there.
The host's load was 400 to 800 on 32 cores throughout, so CPU time and bytes count for more than wall time.

## The save

The figure is the largest machine's, and not a pod's. It had two causes, and neither was the water.

- **Tiles are small inputs.** Each has under 4 MiB, so every agent copied those that it met until it held 16 MiB, and put them into every save. The first 16 MiB also went through the control store.
  Copies of ten tiles in 1,156 protect nothing. They could also take the room from the rain file, which a feed may well overwrite.
- **Each worker's state names that one copy,** and the size counted it nine times. Links and files hold a repeated piece once, so those bytes never moved. But the memory budget and the cost of a save went by that figure.

| first save, MB | before | after | what acts |
|---|---|---|---|
| dry land in two tiles, four workers a machine | 16.4 | 4.4 | the count alone |
| dry land in 17 tiles, the same | 64.6, or about 16.2 counted once | 0.4 | no copies |
| `coast`, three runs each | 153 to 159. Its file had 25 | 11 to 15 | both |

| option | verdict |
|---|---|
| save only the copies that the whole job has agreed on | Still 16 MiB of useless tiles in each save. Not built |
| copy no file that is checked in parts | The rain file needs its copy. Not built |
| put the inputs into one worker's state only | Each rank must be able to start on any machine, and a format would change for no fewer real bytes. Not built |
| **the program says that a tile is not worth a copy** | Chosen, for mosaics of over 4 million cells. No format changes |

The price is that an edit to one of the first tiles now stops a run, as an edit to any later one did.

## The restart

We had guessed that all nine workers parse the scenario and the whole VRT, or that the worker waits for the control store. [The first was mended earlier](flood-start.md), and a profile by time shows a core that never waits:

| part | ms of CPU, before | after | what the libraries need at least |
|---|---|---|---|
| start nine workers. Highway's library measures the timer in each, for 7 ms | 100 | 100 | 30 |
| load GDAL's 134 libraries | 75 to 82 | the same | 80 |
| read the scenario of 34,000 cells | 136 to 144 | 114 to 119 | about 30, for PROJ and UDUNITS |
| decode a box of 1,600 cells square | 186 to 198 | 138 to 140 | 31, to inflate it |
| the agent, from the crash until it has caught up | 220 to 280 | 130 to 180 | |

The middle three rows are from a program that does only those, three times in turn. Checked blocks are 1,024 cells wide, so a box is read nearly twice over. Saves hold their digests, so they stay.

| change | by itself, ms |
|---|---|
| libtiff sums the float predictor's bytes through memory. We inflate a tile's blocks ourselves, and put them into GDAL's cache | about 45 of the box |
| the search for values near NODATA runs in vectors. Our first form of it did not, and gained nothing | about 10 of the box |
| 64 inflows that name one file read it once. The scenario's samples of the terrain also decode faster, and we did not part the two | about 23 of the scenario |

**The whole restart shows no gain above the noise.** It took 0.65, 0.77 and 1.02 s with `40150740`, and 0.64, 0.94 and 0.75 s now, in turn. We could not reproduce 3 s.
The real machines' kernel was several times slower than this host's, which would explain much. Copies that wait for the store could explain the rest, and are gone. Only a large fleet can tell.

## What is left

- A spare could load GDAL and read the scenario before it has a seat, which would save about 300 ms. It needs workers that start without a rank.
- Every restart decodes seven samples of far tiles, for the datum and the open edges. They could come from the save.
- The values pass as doubles through six loops, which cost more than inflating does.
