# Costs from the sweeps' own time

## The problem

The flood's `cost` took the sea for as cheap as rain on land, and it is [2.3 times as dear](stencil-critical-path.md). Any formula goes stale with the next kernel.
The [census](stencil-census.md) gave that error to the machine, as its speed, and a jump then took that speed to other ground.

## The design

- If the rules have a `cost`, each tile of a sweep is timed in CPU time. The 64 parts of a box keep those times, and three fifths of them last into the next leg. The guess shares out a tile's time among its parts, and stands in where nothing was timed.
- A planner or a census brings the reports to one unit.
- A team's speed is then the share of its busy time that it spends in the kernel. That follows stolen time, tunnels and packing.
- **The cuts between groups creep to a census.** A jump must beat that, and moving a cell costs it 25 steps where it was 8.
- With costs, a jump chooses each axis afresh. The one step in which resting cells settle is not timed.

Without `cost` a slow box still counts as a slow machine, which is right where all cells are alike.

**A slow processor now looks like dear ground.** That is harmless while boxes creep, and wrong after a jump until the planner has mended it. A probe of the processor, or the step in cost across a cut, could tell them apart. Neither is built.

## What each change gains

In the model, in seconds:

| | |
|---|---|
| 112 and 448 machines, two seeds each, before | 82, 81, 81, 78 |
| timed costs alone | 78, 83, 84, 94 |
| with the [map of the reach](stencil-reach-map.md) | 59, 65, 67, 62 |
| that map with no `cost` at all | 85, 106, 111, 113 |
| 224 machines with pauses, the mean of four seeds, with both | 58.5 |
| and groups that creep | 54.5 |

**Timed costs alone gain nothing.** They caused more jumps, and each cost 3 s and put slow processors on new ground. They are needed since cuts now creep only 46 cells in a leg, and must aim right at once.

These changed the mean of four seeds by less than the seeds differ: a resting cell that weighs 1/16 or 1/8, a creep twice as long, half the gain for a lead, and twice the tolerated error.

## On 112 real machines

The first run with all this was hardly better: a leg took 0.35 s, for 0.17 s of the worker's CPU. It had the faster kernel too. The model had not foreseen why.

- Three machines shared a canyon as strips along it. A cut kept its old axis unless another was 2.5 times as good. A thin strip is dearer for each cell, so the planner made it thinner, down to 2,538 by 60 cells. That one machine was never idle, and the other 111 for a third of the time.
- Three jumps took about 6 of the first 41 s. Noise in single teams' reports had caused two.
- A box that slid along its rows was laid out anew every five legs, for 0.25 s.

Hence the free axes, more room along the first axis, and a guess that knows open water: 2.1 for the sea and 7 for a canyon, from times of 5, 10 and over 30 ns.

**We also let a single team cause a jump only at 2.5 times its due, for 1.3, and that was wrong.** In two more calm runs the build before these changes took 55 s, and the one with them 72 s.
The second lacked the faster kernel, which is 4 s of the mean machine's CPU. But its first timed jump left one team with 2.5 times the mean work and others with none, and the cuts took 30 s to creep through the dry land between.
We think that the first steps misled that census, since all resting cells settle in them. So the limit is 1.3 again, and settling is left out of the times. Neither had run on real machines when this was written.

A team that is far over its due among dry neighbours needs a jump within its group alone, which could also turn a thin strip. That is not built.
