# Links between distant cells, and grids that wrap

## The problem

A culvert or a pump joins two cells that may lie on any machines. With `get` and `add`, that ends the advance at every step, and every machine then waits for all others.
The result must not depend on the cuts, which move in every leg. And no machine knows who holds a distant cell.

## The options

Only the last was built. The figures are by arithmetic, for `quarter`'s legs of 40 steps.

| option | the least delay | verdict |
|---|---|---|
| A collective every `delay` steps | 1 step | A barrier. On [the rig](stencil-running-ahead.md#barriers-between-advances), one in 128 steps already took the share from 88% to 56% |
| Values ride up and down the planners' tree | Two legs for each tier, and one more: 200 steps on 48 machines, and 280 on 4,096 | The bits may not depend on the shape, so each link would need the largest fleet's delay. A culvert of 5 cells cannot wait so long |
| Each link has a home rank, which both ends' holders talk to | Three legs, so 120 steps | The same. A shorter delay would shorten every leg of the whole fleet |
| A dense field as a wire | The distance | Right, but every cell would carry it |
| **Sparse values that move by the reach in each step** | The distance: 5 steps for that culvert | Chosen |

A value that is no faster than any other change lies among the cells from which its hearer follows. So every order that is right for the cells is right for it, running ahead included.
It goes only to partners that get a halo anyway. Both ends of an exchange can tell which values it holds, so nothing names them.

The price is that a link of 800 cells takes 800 steps. A wave takes longer than that, since it crosses under a cell in a step.

Nodes are set inside the kernel, and not by a callback of their own, so that a program can put them before its records. The flood then asked to read a node from any cell in reach.
That took one more ring of cells in the test of who needs a value.

## Grids that wrap

Cuts could wrap too, so that a box lies across the edge. But `own` gives one box, and each planner would need to know of it.
We kept the edge as a cut that never moves. The teams on both sides step its gap, as images under indices beyond the grid. That steps one gap's cells twice, for each way round.
`src/stencil/periodic.hpp` gives those to the kernel under their true indices, and nothing else tells an image from a cell.

One machine may step a cell and its image at once, which would set a node twice. So a periodic stencil takes no network yet.
