# A slope for each side of a box

## The problem

Deep water reads 9 cells away, so every box of `coast` paid for a reach of 9. A machine sent ten times its state, and every cut swung by 99 cells in each leg.
[The critical path](stencil-critical-path.md) ran through large dry boxes that packed, loaded and laid out what those swings gave them. Under a tenth of the grid is deep.

## The design

- The rules promise where the kernel reads far: `reads_far`, of constants alone. The flood keeps that by taking short steps only over a bed below a level that the clock fixes.
- An advance's first census brings each team's part of a map of at most 2^18 tiles, as runs. Every captain keeps it, also in its saves. A resume on other machines drops it until the next census.
- A side of a box has the gentle slope if no far tile is near any place that it comes to in a pyramid or a cone. Both ends of an exchange tell that from the map and the boxes. So only two steep sides that face each other trade wide halos.
- A piece's tiles skew by the reach that the piece needs, so most stay in the second-level cache.
- The check of the reach tries gentle cells with the stencil's own reach, so a broken promise fails the job.

[The first design](stencil-banks.md#a-reach-for-each-box-designed-not-built) called a swing for each cut "the hard part". **We dropped that: all cuts swing by the gentle slope.**
The swing only saves stepping a gap twice. Without it both teams fill part of a steep gap, and send half as wide a staircase each, with no records. The median machine steps under 2% of its cells twice, and a compact box in a canyon 10 to 24%.
So the planners know nothing of the map.

## What it gains

| | before | after |
|---|---|---|
| the model, 112 and 448 machines, two seeds each, s, with timed costs in both | 78, 83, 84, 94 | 59, 65, 67, 62 |
| its time for halos, s | 13 to 14 | 6.6 |
| 112 real machines, MB that the mean one sends in a leg | 5.2 | 2.1 |
| its CPU for packing, loading and moving, ms a leg | 34 | 20 |

One host with 32 cores and 28 machines, 8,500 cells, 900 s, three runs each in turn. The new build also has [timed costs](stencil-timed-costs.md), and the digests were equal:

| | `646e046d` | with the map |
|---|---|---|
| `coast`, s | 45.3, 40.7, 39.5 | 38.0, 39.0, 35.7 |
| sent by the median machine, with saves, MB | 524, 498, 486 | 378, 379, 323 |
| `basin` on `box`, which has no map, s | 8.6, 8.5, 7.9 | 8.1, 7.8, 7.9 |

## Options that we did not build

| option | why not |
|---|---|
| One slope for a whole box | Two in five boxes touch deep water, and most with one or two sides |
| A sender that finds its slopes from its own constants | It must know the receiver's cone, whose constants it lacks |
| A guess from the depths, and a retake if it fails | No change to the scheme, but the count of supersteps would follow from the cuts |
| A gentle funnel between rim and core | A steep neighbour wants stairs beyond it. It would add a quarter of a leg's slack to teams that have four legs |

A team that runs ahead uses the gentle slope only if its whole box is clear. So boxes by a canyon still bank under one leg, and the others four or five.
