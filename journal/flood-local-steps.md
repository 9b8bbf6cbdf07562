# Local time steps for deep water

## The problem

Four cells of 500 m off a coast multiplied a forecast's steps by 8.6. The aim was that a trench with 0.1% of the cells, a hundred times as deep as the rest, costs at most 1.5 times as much as none,
with peaks within 2%, water conserved, and bits that depend on the scenario alone.

## Options

Only the last was built. The others fell on paper.

| option | verdict |
|---|---|
| The stencil takes the short steps, and shallow cells act on every ninth | Idle cells must be copied or the library must know of rates. Halos are sent nine times as often, and a tile leaves the cache between two of its real steps |
| A box takes whole short steps of the scheme near deep cells | It would serve fast currents too. But each costs 300 operations a cell, the forcing must be cut up, and joining two leapfrogs is known to resonate |
| Give deep water the inertia of shallow water | It is free, and has a reach of 1. But it solves other equations: a long trench with a tenth of the cross-section would lose its 5% of a tide's speed |
| An implicit solve over the trench | Its reach is the whole trench, across any number of machines |
| **Short steps for the linear waves alone** (leapfrog-Chebyshev, after Diaz and Grote, and Carle and Hochbruck) | 16 operations a cell each, no new field, and the library needs only a longer reach |

## The method

Let A be the waves' operator for one long step: g (dt/dx)² times the Laplacian with the faces' depths for weights. Leapfrog is stable while A ≤ 4. Split it at the common depth into S + F, with S ≤ 4.
If each step's second difference of the depth is multiplied by P(F), the condition becomes S + F ≤ 4 / P(F). That holds if 0 < P(x) ≤ 1 / (1 + x/4). The pressure's lead makes the 1/4 about 0.3.

With b = θx, m = 2/k² and Chebyshev's T of degree k, we take

    P = (T(1 + m) - T(1 - m b)) / ((T(1 + m) - 1) (1 + b))

It is 1 at 0, never under 1 / (1 + b), and begins as 1 - 0.276 b. So θ = 1.1, and b may reach k². That makes k about 1.9 times the ratio of the waves' speeds. Chebyshev's recurrence for (1 - P) / b is a leapfrog
of the wave equation in k short steps, driven by that second difference. Its gradient corrects the flows, so water still moves once, by one flow for each face. In a steady flow there is nothing to drive it.

A step reads k cells away. A box steps the deep water around it once more, in memory of its own, so the result is a function of the old cells alone.

## What the trials found

We compared 24 made-up bays, and later 48 random ones, with the same runs on one step for all. The scalar loop and the boxes had the same bits wherever we compared them. Two kinds went wrong.

**A current of 2 m/s into a bowl swung by 0.3 m at each step.** We guessed that θ was too small, but 1.5, 2.2 and 4 changed nothing. Then we left the change of a face's depth out of the drive, and it swung by more.
Then we ran bowls that were too shallow for short steps. At 7, 9 and 14 m they swung by 0.04, 0.17 and 0.12 m, so the fault was the scheme's own.
A face's depth moves from the mean to the giver's as its cells slow their water, which was meant for bores. A steady current that slows into a hollow can sit on that ramp, where a flow answers the last step's velocities with a gain of over 1.

| what moves the depth, and all the way at what share of the waves' speed | hollows | worst overshoot of seven bores | other tests |
|---|---|---|---|
| the slowing, 1/10 | swing by up to 0.3 m | 3.9% | |
| the slowing, 1/5 | still in these cases, with half the gain | 5.6% | |
| the cell's rise, 1/10 | still | 4.0% | Hunter's wave is 0.053 m off, for a limit of 0.05. A jagged slope swings five times too much |
| the cell's rise, 1/4 | still | 6.1% | |
| the lesser of both, 1/10 | still | 3.9% | the jagged slope swings twice too much |
| **the lesser of both, 1/7** | still | 4.2% | pass. Malpasset's police marks go from 3.38 to 3.47 m, for a limit of 3.5 |

**An outflow in deep water swung by up to 1.9 m.** What leaves by an outlet hangs on the flows around it, which the short steps know nothing of. The common depth is now at least that of every outlet.
A held level is part of the short steps, as a cell whose answer is zero.

The greatest difference in peak level, as a share of the greatest rise, in the random bays:

| | worst cell | RMS |
|---|---|---|
| a tide; an inflow into the deep; an outflow beside it | 0.1%; 0.2%; 0.1% | 0.03% |
| a current across the deep | 0.9%, and 1.3% in one made-up bay | 0.06% |
| a dam break; a tide that leaves the bay dry and returns | 6.7%; 15% | 1.2%; 0.8% |
| those two with no trench, against a step five times shorter | 7.6%; 14% | 1.5%; 0.7% |

So bores miss the 2%, and by as much as any change of the step makes them. A hump 30 cells wide that sloshed for 7,000 steps differed by up to 9%, and 2.2% as an RMS.

## Choosing the common depth

The last step of a period counts the flooded cells in classes of depth, which adds up in any order. Our first rule took the depth of all but 5% of them. It never began on `coast`, whose canyons have 14 to 29% of the flooded cells.
The clock now takes the depth that leaves the least work, with a cell's short steps at 0.6 of the steps that they replace. On three coasts of a million cells, on one core, the steps fell from 2,610 to 654,
and the time from 14.1, 15.4 and 15.8 s to 6.9, 8.0 and 7.2 s. Of the peaks, 99.9% were within 0.14% of their depth, and the worst was 12 mm off.

## What a trench costs

A tide on 1,000 by 1,000 cells that are 5 m deep, with 0.1% of them at 500 m. Seconds of the whole command on one core of a busy Xeon, three times:

| trench | steps | seconds | over none |
|---|---|---|---|
| none | 1,081 | 11.1, 11.4, 11.1 | |
| along a row, with one step for all | | 73.3, 74.2, 73.9 | 6.6 |
| along a row | 1,156 | 13.7, 14.5, 13.6 | 1.23 to 1.27 |
| along a column | 1,124 | 12.7, 12.7, 12.7 | 1.12 to 1.14 |
| diagonal | 1,145 | 15.2, 14.2, 15.4 | 1.25 to 1.39 |
| a block of 100 by 10 | 1,302 | 18.9, 19.6, 19.2 | 1.70 to 1.74 |

The block misses the aim. Its water needs shorter steps as the tide comes in, and one period of 512 steps is taken again.

Stepping only the deep water around a box again, in bands, saved 0 to 4% on the diagonal. A tile of 16 rows that moves by 19 at each step is never in the cache, so the faces' first loop now fetches the next row.
That saved 8 to 10% there, and costs up to 4% in a tile that is in the cache.

## The block, once more

All deep cells signal at the common depth, which is a little over the sea's. That hid the rising tide, so periods grew to 512 steps, and that one failed by 4%. A block of 0.1% in a sea of 1,000 by 400 cells cost 1.97 times as much as none.
Periods beside deep water now grow by 2. A period that failed with no overdraft is retaken with a pace at least 10% higher, in place of 25%, which by itself saved 9% on a larger block.
With both, the block costs 1.27 to 1.31 times as much in three runs. We tuned on that case.

## A trench that rings

A tester put a hump of 0.5 m over a trench of 800 m. Its waves had a period of two common steps. When the step grew ninefold at once, their flows ran on for all of it, and peaks beside the trench were far too high.
Each length of step damps the waves that are nearly too quick for it, so the step now grows in stages.

| the step may grow | worst cell of two such coasts, against a short step | more steps |
|---|---|---|
| at once | 0.34 m; 0.39 m | |
| by 3 in 32 steps | 0.11; 0.08 | 21 |
| **by 2 in 16 steps** | 0.07; 0.08 | 21 |
| by 2 in 32 steps | 0.03; 0.03 | 42, which failed a test of a short run's mean step |

## What is left

- Fast currents still set everybody's step, though slower water takes [strides](flood-strides.md).
- One trench gives the whole grid the long reach, so all halos are k times as wide for a step. For a simulated second that is about twice the bytes of short steps for all. A reach for each region would end that.
- All deep water takes the short steps of the deepest.
