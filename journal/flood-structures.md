# Levees, pipes and breaches, with their ends on any machines

## The problem

A levee could not be narrower than a cell, fail during a run, or have a pump behind it. The last two need memory and news from afar, which the five fields and their reach of one cell do not give.

## Pumps and culverts

| option | verdict |
|---|---|
| Both ends read each other at every step | A barrier at every step, or a result that depends on the cuts |
| They meet at the review of a period | Up to 1,024 steps late, which no culvert bears. A run with a given step has no review |
| The outlet delivers what it expects, and corrects that later | No delay, but it makes water whenever the intake runs dry or switches off |
| **News travels one cell a step, in a network of the stencil** | It rides with the halos. Water is on its way for as many steps as the pipe has cells |

Only the last was built. Each end takes whole grains from its own cell and tells its running total, so the balance is exact. The ends act as forcing, between the moving of the water and the faces.
Had they acted after the faces, a pump could have emptied a cell whose flows were already set, and that overdraft takes a period back. A box forces its far sides too, so the stencil came to let a kernel read any node in its reach.

**A late level makes a culvert swing.** The formula's slope is infinite where the levels meet. On paper, the barrel's own inertia cures that between ponds, but leaves about 1 m³/s sloshing in and out of a pit of one cell.
A cap that is safe for the pit would spoil the steady flow. So the flow is the formula's or less. In each round trip it may grow by a quarter, and by a fifth of what would level one cell.
A flow that has lasted a round trip has shown that its pond is large. A culvert of 4 by 2 m that followed a rise of 2 m into one cell overshot by 3 to 7 cm, at 3, 12 and 50 cells' distance. Steady flows are within 0.05% of the formulas.

Later an outlet [sent back](bugs/culvert-lifts-a-pit-above-its-lake.md) what a pit could not hold, and both ends [damped their own waves](bugs/culvert-in-a-ditch-passes-almost-nothing.md). [Waves in a channel](flood-culverts-as-channels.md) have replaced all of that.

**One cell chokes a wide mouth.** Our first culvert had one cell at each end. On cells of 1 m, one of 8 m passed 9.4 of 11.9 m³/s, with no sign of trouble. As eight strands side by side it passes 11.7 to 11.8.

**A short culvert missed its levee.** A cell lies on the side of its centre, so an end near the line could land across it, and the polder silently never drained. Ends now keep their side.

Gauges and inflows stay off the network. They have no state and no distant end, and already act inside an advance. As nodes they would gain nothing, and saved forecasts would need a migration.

## Levees

The scheme's cap on the critical flow would make a weir of any face with a raised bed. But that needs two more planes for all scenarios, and has no place for a coefficient. So a sparse pass overwrites the few faces.
The formula alone is too stiff when drowned, so the flow over the crest has inertia, and loses the formula's head implicitly.

A stair of faces is up to 41% longer than its line. Each face counts by the cosine between it and the line, which adds up to the true length. Free and drowned flows are within 0.03% along the grid, 0.5% at 20°, and 0.8% at 44°,
where the stair lacks a face at the grid's edge. Short steps give a levee's faces no weight.

## Breaches

| option | verdict |
|---|---|
| The bed as a sixth field | A fifth more in every halo and save, for a few cells |
| Lower the ground from the start, and ring its cells with levees that sink | One mechanism, but rain fills the pits, and a breach that never opens shows as deep water |
| **A box near an open breach steps on a lowered copy of its bed** | The kernel is unchanged |

A breach that waits for a level has a node on each cell in and around it, and each takes the earliest start that its neighbours know. So it needs no links. Rain on a crown stands above any level that sets it off,
so the water must also be 0.1 m deep. Gaps in a line pass 99.6% of the critical flow, and those in a dike of two cells 97.6%.

## Trials

Sixty random coasts had three levees, four culverts, two pumps, three breaches, wind and open edges, on cells of 1 to 200 m, and about half had deep holes. Two were refused for a breach that lowered nothing.
The other 58 had the serial program's bits, and lost at most 1.4e-8 of their water. Of 40 wider ones on three to six machines, three were refused alike, and the rest had those bits too. Eight long levees and 100 pumps made a million cells 4 to 10% slower.

Of 158 variants of a mast's table and of levees as CSV and GeoJSON, none was misread. One was refused without cause, for a line of spaces.
The rule that spots marks for missing data would have refused 999 hPa and 9.9 m/s, so those no longer count as marks.

## What is left

- A weir ignores the speed of approach, so one that is deeply drowned still loses a velocity head.
- A pump has no curve of lift against flow, and a breach does not widen by itself.
- Levees and breaches report a discharge, and no volume.
