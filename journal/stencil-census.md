# Cuts from a census of the work

This replaces the upper tiers of [the planners' tree](stencil-running-ahead.md), and its jumps by the clock. [Timed costs](stencil-timed-costs.md) have since changed it.

## The problem

On 448 real machines `coast` took 208 s, where its kernel needed 38. The median machine waited for 43% of the time inside the stencil, and for 24% at the collectives between advances. Both are the wait for the slowest box.

- The opening's legs had no steps, so `prepare` stirred nothing, and a storm counted as dry ground. On `basin` one machine got 2.7 times the mean work.
- A cell of deep water costs up to four ordinary ones. The planners knew only which cells move, and took deep water for a slow machine.
- An upper tier's move landed on the few boxes beside its cut. Cuts could jump only after an advance of 512 steps, and a forecast begins with advances of 4 to 64.
- The planners' notes took a stall to all machines in about six legs.

## The design

- **A census** gathers every team's box, 64 weights and speed. A weight is the share of cells that move, times the rules' `cost` on a sample of blocks.
- It rides on the round of a leg or a review. So it adds no round, and the jobs of earlier releases keep their supersteps and the places of their printed lines.
- Every captain computes the same cuts and the same verdict: the excess of the heaviest group for 500 steps, against 8 steps for each cell that the worst-hit team gains, and 20 for the jump itself.
- After a re-cut the steps that ran ahead are undone, which `undo` tells the program, and the next leg takes the cells to their new boxes.
- One tier of planners follows speeds from leg to leg, within boxes that only swing.
- A census is taken twice in an opening, after the first superstep, and then at gaps that double up to 8 supersteps, or 32 where work cannot drift. Reviews take it when a quarter of the gap has passed.
- A save of an earlier release keeps only its itinerary for one leg, which takes a census.

## Two rigs

Both are in [bench/fleet](../bench/README.md#many-machines-on-few-cores). **Nothing here has been run on real machines.**

The model's costs and map are exact, and it has no start, frames or agents. It is too kind to the old code: its opening saw the showers, and its periods had 512 steps. It gave the old code 57 to 63% on `coast`, where real machines gave 28% while stepping.

## With the stretched kernel

48 machines on four cores of a host that was heavily loaded, one run each and not in turn. A kernel lasts 20 to 30 times its CPU time. Digests were equal. The forecast did not yet give a `cost`, or use reviews.

| | s, without the start: before; after | the median machine steps, of that time |
|---|---|---|
| `basin`, 3,600 cells, 400 steps, seed 1 | 61; 28 | 26%; 59% |
| the same, seed 2 | 64; 24 | 30%; 70% |
| `coast`, 3,600 cells, 323 steps | 78 and 88; 82 | 50 and 48%; 53% |
| `bench-uneven`, seed 101, in turn | 18.5; 18.3 | 80.9%; 81.8% of the played cores |

The start took 2 to 5 s before, and 10 to 40 s after. In the one run that we looked into, that time passed before the job had a plan, with the host's load above 500.
`basin` gains since the opening sees the rain. **`coast` gains nothing from the census alone:** without `cost`, its deep boxes still look like slow machines.

## In the model

Seeds 1 to 3, in seconds. `coast` has 448 machines, 34,000 cells, 1,600 steps and a reach of 9.

| `coast` | time | useful |
|---|---|---|
| the tree, with an advance for each period | 63.3, 65.5, 70.3 | 57 to 63% |
| the tree, with reviews | 61.9, 64.9, 70.4 | 57 to 64% |
| the census, with reviews and no `cost` | 58.9, 61.9, 62.7 | 64 to 68% |
| the census and `cost`, with an advance for each period | 59.0, 56.5, 57.5 | 67 to 70% |
| **the census, `cost` and reviews** | **56.2, 54.8, 55.4** | **71 to 73%** |
| the same, if halos cost nothing (two seeds) | 50.3, 47.9 | 79 to 83% |

The census rows include [deep banks](stencil-banks.md), which at this reach only shorten the supersteps. Without them, and with groups of 16, seed 1 took 56.9 s.

| | the tree | now |
|---|---|---|
| `coast`, 8,000 steps, two seeds | 277, 299 | 272, 265 |
| the same with four crashes | 294, 316 | 294, 285 |
| all wet, 448 machines, 6,000 steps | 105.3, 104.3, 106.8 | 105.4, 104.2, 105.5 |

With 4,096 machines on land, in boxes of 4,219, the tree took 301 s and was 40% useful. The census with `cost` takes 154 s, at 78% (one seed, with reviews in both).

### How large a group

The first version kept groups of 16, and a sole planner for up to 32 teams. **That lost 2 to 5 points on 48 machines,** where the root had evened out four groups in every leg.

| useful, % | the tree | groups of 16 | a sole planner for up to 64 |
|---|---|---|---|
| 48 machines whose speeds swing by 1.7 | 83.7, 85.4, 84.5 | 78.9, 80.0, 81.1 | 85.1, 87.1, 85.0 |
| 48 machines, with showers | 93.4, 93.5, 93.6 | 88.7, 90.6, 91.5 | 94.4, 93.6, 94.2 |
| `quarter`, all wet | 93.3, 93.3, 93.2 | 91.4, 91.4, 91.1 | 94.3, 94.3, 94.3 |

The last column has deep banks too, which give `quarter` one of those points.

| 448 machines, useful % for two seeds | groups of 16 | **32** | 64 |
|---|---|---|---|
| `coast` | 70.2, 72.1 | 70.7, 72.5 | 72.8, 73.0 |
| all wet, 3,000 steps | 85.5, 87.5 | 85.5, 88.7 | 88.4, 88.6 |

Groups of 64 are a little better here, though an earlier model without speeds by cost had them ten points worse on 4,096 machines. We took 32: the model charges a planner nothing for its notes, and a stall crosses a group in one leg.
`kHalvingsInGroup` is the switch, but saves rest on it.

A resting cell that weighs 1/83 for 1/32 gained 0.2 and 0.9 points, and would let a dry box grow 2.6 times as large. Re-cutting for a team with 1.15 times its due, for 1.3, changed nothing.

## Options that we did not build

| option | why not |
|---|---|
| Measured time for each part, in place of `cost` | It cannot be had before the first step, and mixes a slow machine with dear cells again |
| Counting only the lead, not the speed | An earlier model gained 12 points by it on even machines, with costs unknown. Real machines differ by a factor of 3.8 |
| A census and a move as rounds of their own | Simpler. But a resume on other machines, or of an old save, would shift the rounds by which printed lines are known |
| Deciding a superstep ahead, so that nothing is undone | It needs a second collective, and is seconds late. The slowest box has no bank to lose anyway. Rules without `undo` get no running ahead past a census, and so get few |
| Spreading the collective over neighbours' exchanges | It would stop nobody, but takes as many legs as the fleet is wide, so a review's step would depend on the fleet |

## What is left

A review or a census still needs every machine's part. Others work through the wait only as far as their banks reach.
Planners trade drafts in every leg, so a stall still spreads by a group in each.
