# Outflows: the river's slope, and where water may leave

## The problem

An outflow let water go at Manning's rate for the fall between its last two cells. On surveyed ground that fall is noise.

| bed | normal depth | 0.3.0 | now |
|---|---|---|---|
| the last four cells filled, with 0.01 mm of fall each | 1.47 m | 12.26 m | 1.47 m |
| 2 cm of noise on cells of 2 m | 2.38 m | 1.32 m | 2.41 m |
| bumps of 0.15 m on cells of 10 m, at the edge | 2.0 m | 1.56 m | 2.11 m |
| Carlisle, whose published slope is 0.0006 | | falls of up to 1 in 3, and 1.3 m too low | a slope of 0.00048 over 2,764 m |

An outflow could also only be a whole edge. A terrain that is cut to its catchment was dammed, with status 0.

Any answer has to give the same bits however the grid is cut, need no more than a cell's own faces in a step, and have no machine read the whole terrain.

## Where the slope comes from

Only the last option was built. The others fell on paper, to the cases beside them.

| option | why not |
|---|---|
| the water's surface over a long stretch | It needs traffic at every step, and in slow flow any backwater then holds itself up |
| a line fitted inward from each edge cell | A river that comes at an angle, or bends, leaves the line, which climbs the bank |
| the lowest ground at each distance from the edge | It gives S / cos for an oblique valley, and S cos for an oblique plane |
| one slope for a whole outflow | Two rivers at one edge differ. Too steep a slope draws a gentle one down for kilometres |
| demand `slope` | Every scenario with an outflow would break |
| **follow the main stream upstream** | |

`core/drainage.cpp` floods the ground from the outlets, which fills hollows and passes bridges, and sums the area that drains through each cell. `core/river_slopes.cpp` then does this:

- It follows the branch that stays low the longest, and then the larger ones, until the stream drains under an eighth of the mouth's area. Beyond that it climbs the valley's side.
- It takes the median slope of all the stretch's quarters. A step lies in at most a third of them, so a weir does not count. Least squares would count it.
- The stretch doubles from 64 cells to 512, and stops once its fall is 8 times the scatter, and is over 2 m or runs for 2 km. So a steep valley further up has no say in a gentle mouth's slope.
- A fall under 2 cm or under the scatter is none. The slope is then 0.001, as it was for flat ground.
- Outlets of side streams, and those with no stream, take the slope of the river that would flood them first. A flood plain's own ground may fall toward the river fifty times as steeply as the valley does.

Our first version always took the larger branch. It passed every made-up test, and Carlisle as published. Then we cut Carlisle's west edge back by steps of 300 m.
The Eden's catchment lies off the grid, so its tributary drained more of what was left, and gave its own slope. The published one is 0.0006.

| cut by, m | 0 | 600 | 1,200 | 1,500 | 1,800 | 2,100 | 2,400 | 2,700 |
|---|---|---|---|---|---|---|---|---|
| the larger branch, cells of 10 m | 0.00048 | 0.00066 | 0.00082 | 0.0018 | 0.0029 | 0.0030 | 0.0080 | 0.00042 |
| the lowest, cells of 10 m | 0.00048 | 0.00064 | 0.00062 | 0.00059 | 0.00058 | 0.00065 | 0.00049 | 0.00042 |
| the lowest, cells of 5 m | 0.00044 | 0.00049 | 0.00067 | 0.00069 | 0.00075 | 0.00075 | 0.00080 | 0.00042 |

All this is a function of a fixed square of 512 cells and the ground within 512 of its outlets. A worker does it when it first gets cells of that square, so nothing is saved or sent.
A plane of constants in the stencil would have cost 4 bytes in every cell for a few outlets.

A stream of cells has eight directions, so on a plane at 22 degrees it found 0.92 of the slope. We had thought that harmless, as it is 2.4% in depth.
But see below. The tilt across the stream is now added, and is taken as none at the bottom of a valley.

## What crosses the boundary

Manning's formula gives the whole current V, and only its part across the side may leave. Otherwise a stair of NODATA at 45 degrees would pass 1.4 times too much.
The direction comes from the flows that enter the cell, so it is right for a stated slope too, and for a river that bends just before the edge.

| outward flow | oblique plane: depth along an edge that the current meets at 20 to 25 degrees | `river-leaves-35` and `-60` (at least 0.85 and 0.78) |
|---|---|---|
| the first staggered prototype: the bed's slope along the current, from four cells | 1.00 | about 0.91 and 0.85, with a near miss on some seeds |
| the root of V² less the square of the flow along the side | up to 1.11 | 0.92 to 0.95 and 0.89, on 40 seeds |
| **V times the cosine of the entering flows**, with the tilt added | 0.99 at 25 degrees, and 1.04 at 35 | pass on all seeds that were run |

The second has the same steady state as the third. But with a slope 8% too low, V is less than the flow along such an edge, which then becomes a wall. With the cosine, it costs 4%.
The cosine alone would never let go of water that enters a cell only along the side. So the flow is at least the root of V² less twice that square, which counts only where water is backed up.
The tilt and the cosine came in together, and were not measured apart.

At first only the flow that enters counted as along the side. A cell with an inflow, in the corner of an open edge, then drained at the whole of V, and that edge stood 3 to 11% too shallow.
`normal-0.001-oblique` showed it on one seed of 26. With the greater of what enters and what leaves, the edge is within 2%, but for that cell's 5%.

## Ratings

A rating gives the discharge of a whole outflow, whose cells may lie on several machines. To sum over them at each step would be a barrier. Each cell instead turns the curve into a slope, at its own level:
the discharge over the conveyance of all the outlets at that level. Where the water is level across the outflow, the sum is the curve's. The conveyance is a table that each worker makes from the outflow's cells,
which is why a rating needs an edge or a box. A steep curve made Newton's three steps unsafe, so the depth that is left is found by false position.

## A river that cannot reach its outflow

| option | verdict |
|---|---|
| let `edge` open the first ground that is seen from it | It would open the banks of every valley between NODATA, and change old scenarios silently |
| refuse if any of the rim is lower than the outflow | A closed edge of the grid is the user's own choice. Slopes with one open edge, and spillways, would be refused |
| **refuse if ground behind NODATA, seen from an edge, is over 2 m below every outflow and held cell** | It names the place and offers a box. A `box` on the outflow says that the wall is meant |

The first version refused an old test, whose pond lies in one cell apart from the rest. Clipping leaves such scraps, so ground that ends within 16 cells does not count.

### The second rule

Testers broke that rule both ways. A river that was dammed by 1.5 m, or whose `box` lay on the bank, ran with status 0, and a pit of 3 m beside NODATA was refused. Depth cannot tell a pit from a valley, and a box does not show that a wall is meant.

| option | verdict |
|---|---|
| refuse any rim below the outflows | It refuses the pit, and any rough channel between NODATA |
| refuse if the pond behind the wall is over 16 cells long | It misses a river at 1 in 50 that is dammed by 1.5 m, on cells of 10 m |
| follow the water down from each inflow | It would find a second river too. But rain has no inflow, and one worker would read a whole river |
| look for ponds at walls as the forecast runs | The refusal comes hours late |
| **carry the valley's floor on to the rim** | A pond must rise to grow up a valley, but not once it has spilled from a pit. That holds at any depth and slope, and covers islets too |

Only the last was built, in `input/river_ends.cpp`. A hollow of over 32 cells may be a quarry or a river's end, so the user says which, with `spillway = true`.
One trial still ran: a torrent at 1 in 50, whose pond of 8 cells spilled over the bank and down to the outflow. That is a pit in all but its shape.

The search is shared among the workers, and runs only when a forecast begins. So no later rule can strand a save.

### Following the water

That rule looked only at the lowest valley, and compared it with the lowest outflow, reachable or not. A second river that ended higher ran with status 0, as did an outflow on the wrong whole edge.
So we built the option that we had put aside. `input/watercourse.cpp` floods from a source, always at the lowest cell of the shore, and reads tiles of 64 cells as it comes to them. The highest cell that water has yet to pass is its pond's level.
A valley's floor is found by the same flood. Rain is followed from its middle. With its inflows of one cell each, Carlisle loads, is checked and takes a step in 0.45 s.

The hard part is that many ponds touch a wall and are meant. The pond above a weir in a flume is a dammed river that has been turned by a right angle.

| what tells them apart | verdict |
|---|---|
| the ground falls toward the wall nearby | On paper: a lowland river's fall over 32 cells is lost in its pools |
| the walls' net thrust on the pond points upstream | On paper: it averages noise out, but misses a river that leaves by the edge where it came in |
| **the wall is in the pond's far half, below the source, and no wall faces it in the pond's lower half** | It takes no length or slope, and passes flumes with oblique weirs |

The first version refused over a third of the seeds of `balance-open`, whose hills make ponds along a wall, and a test's terrain of random heights. A valley's floor is short near an outflow, so a pit counted there.
A pond must now be 32 cells long, and its rise and the fall to it must be twice the hollows within 16 cells. Then none was refused of 250 seeds of that case, or of 100 each of four other rough terrains.

### Why no third rule

Three kinds of dammed water still run with status 0: a higher valley that gets only rain, a short pond that spills on, and a flood of over a million cells.
We looked for one rule, with no threshold, that finds them all and refuses no sound scenario. These were weighed on paper, and none was built.

| rule | a sound scenario that it refuses |
|---|---|
| Flood the whole terrain from its ways out, and again from its whole rim. Refuse where the levels differ | The pond above a weir in a flume. Any pit beside NODATA. Rain on rough ground with one open edge. All three are among our tests |
| Judge the run: refuse if water ever stood against a closed part of the rim | Every channel whose banks are the grid's edges |
| Judge the run: refuse if more would have left by the closed rim, had it been open, than some share of the water | A reservoir, or a model that ends at a levee. The share is a guess again, and the refusal comes after hours, when the warning is due |
| Make the whole rim open unless the scenario closes it | None, but it changes the answer of each closed basin and flume, silently |

They fail for one reason. A side valley that is cut off by the terrain's edge, and one that ends at an embankment which was cut out as NODATA, are the same bytes.
For the second, the pond is the right answer. No function of the input can refuse the one and run the other, and the run is such a function too.

So a wall is part of the question, as roughness is, and the model owes the right answer to that question.
`test_a_valley_that_gets_only_rain_fills_behind_a_wall_as_behind_high_ground` holds it to that: the depths behind NODATA and behind a real dam agree within 1 mm.
The manual now opens with what a wall does, and with the remedy.

Both searches stay. They change no result, and each can only ask a question that one line answers. The look at the rim serves scenarios with no source to follow, and the following serves second rivers.
Their thresholds choose when to ask. We should add no more to them.

## What is left

- 512 cells of 1 m do not show a lowland river's fall. The run prints the slope that it takes, and the manual says when to state one.
- A higher valley with no inflow of its own is not followed, unless a rain's middle drains to it. To follow all rain, the workers would have to flood the whole terrain together.
- Ties among equal heights are broken by the order of the cells, so a mirrored terrain can have a slightly different slope.
