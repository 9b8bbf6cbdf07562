# Wind, pressure, Coriolis and open edges

## The problem

Tried as a forecaster would use it, the coastal model had no wind, and its held edges reflected every wave. Three rules bound the design. The bits may depend on the scenario alone, a step reads one cell away,
and a scenario without weather must pay nothing.

## Where the forces enter

| option | verdict |
|---|---|
| Terms inside `push_face`, behind a test | The loop over faces already spills its 16 registers, so all scenarios would pay. Not built |
| Stress and pressure as stepped fields | Three more fields in every halo and save, for values that any machine can work out. Not built |
| **A pass of its own that leaves a kick for each face** | The scheme gains one optional addition before friction, and knows nothing of weather |

The pass works from a lattice of cells, at most 64 apart and at least two to a pixel. The drag law and the turning to the true north are applied at its nodes. The lattice is fixed to the grid, so no cut changes a value.
Rain takes the nearest pixel, but that would put a pressure's whole gradient on one face in each pixel.

Seconds of processor time for 600 steps of a million wet cells, on one core of a busy Xeon, three times in turn:

| | seconds |
|---|---|
| before this work | 5.5, 6.2, 5.9 |
| no weather | 5.8, 6.2, 6.4 |
| a wind as a number, and Coriolis | 7.5, 7.9, 7.9 |
| grids with pixels of 100 cells | 7.7, 7.7, 7.7 |
| grids with pixels of 5 cells | 14.2, 13.9, 13.6 |

The first two rows have the same digest. Four more pairs, in the other order, differed by -0.4 to 2.4%, and a profile gives the new tests 0.1% of the time.
The last row is the cost of nodes that are worked out one at a time. Inlining their helpers gained nothing. We left it, since cells so coarse make small grids.

A direction needs a sine, and the C library's differs between processors, so `degrees.hpp` has a polynomial. Latitudes and the way to the north come from PROJ. They are rounded and fingerprinted, as a rain grid's position is.

## Coriolis

The usual cure for forward Euler's growth is to step one component and then the other. That would read two cells away. So both take the old flows, and each also loses half the square of its turn, which makes the step a rotation.
The price is that a steady current is damped too, by f² dt / 2: 0.5% in 30 hours with steps of 10 s.

The mean of the four velocities across a face does work on an uneven bed. We took Sadourny's form, which divides the flows at each end of a face by the depth of that corner.

## The open edge

The grid has no faces on its north and west edges, so the edge's cell is relaxed towards the level outside, by the trapezoidal rule. Flather's condition for the outer face, with the level of the cell's centre, is half a cell off. By theory that reflects k dx / 4, or 8% of a wave of 20 cells.
So the condition is applied at the centre, where the flow is the mean of both faces'. A hump 10 cells wide then leaves 0.12% behind.

That halves the cell, of which the short steps of deep water know nothing. Deep cells take the plain form, and their waves are many cells long anyway.

We expected an open edge in deep water to swing, as [outlets do](flood-local-steps.md#what-the-trials-found), and planned to deny it local steps. That would have lost them for most coasts, whose deepest water is at that edge. It did not swing.
An outlet hangs on the flows around it, and this hangs only on its own level. A gale over a shelf with 600 m at its open edge took a tenth of the steps, and its peaks were within 0.3%.

We also let a hump of 0.5 m ring for over 30,000 steps in 36 random basins, with n = 0.002, Coriolis of up to 0.04 radians a step, trenches at the edges and drowned levees. With an open edge at most 13 mm were left,
but for one pit that had kept what spilled into it.

## Rivers at an open edge

Flather's condition needs the current outside. At the edge, a river's flood looks just like a wave that leaves, and its time of travel is unknown. We weighed these:

| the current is | what goes wrong |
|---|---|
| the inflows' present discharge | the sea is drawn down until a flood arrives, and for good behind a barrier |
| a slow mean of the flow | a flood that rises in an hour lifts the mouth in full |
| anything up to the greatest discharge so far | [waves are reflected for ever](bugs/past-river-flood-makes-an-open-edge-reflect.md), and a hot start needs all past rows |
| **anything from the lesser of the first two to a fading greatest discharge** | waves are partly reflected for some hours after a change |

That takes two numbers and a start time in a node on each cell. The mean is over half the memory's age, and at most 12 hours, so a cold start soon knows its river.

## What is left

- The edge knows no current outside but that of inflows, so any other steady flow across it stands q / c too high, and oblique waves are partly reflected. A condition of second order needs a state along the edge.
- The two parts of a live wind are two feeds. If the file changes between the looks at them, they differ for one period.

## The lake's tilt

Its test allows 2%, because the wind of 35 m/s misses 1%. Weaker winds are within 0.4%. The drag's cap puts a kink into the rise of the stress, which likely leaves a seiche that the steady formula lacks.
These are the worst misfits of twelve seeds:

| the wind rises in | 20 m/s, fixed drag | 12 m/s | 35 m/s |
|---|---|---|---|
| 10,000 s, as in the test | 0.10% | 0.37% | 1.32% |
| 30,000 s | 0.10% | 0.35% | 0.35% |

So the model meets 1%, and the test should take the slower rise and that limit. Its balance is weighed by the greater of the stored water and the inflow, which for this lake is the stored water.
