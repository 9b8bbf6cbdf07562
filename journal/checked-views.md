# What a checked `view(y, x)` costs

A view checks each cell's indices, and that its superstep is not over. In a five-point stencil that took 2.2 to 5.0 times as long
as the same loop over `row()` pointers, with g++ 12 at `-O2`. `bench-views` times both. The figures are ns a cell on a tile of 200 by 200, the best
of 200 steps, on one core of a loaded AMD EPYC host.

| | `double` | `float` | 64-bit integers |
|---|---|---|---|
| over `row()` | 1.2 | 1.2 | 1.1 |
| two comparisons for each index, and a failure that took the view's address | 4.3 | 2.9 | 5.5 |
| one comparison for each cell, with the row and the clock folded into its limit, and a failure that takes copies | 2.3 | 1.8 | 3.8 |
| the same, with a branch of its own for the clock (chosen) | 2.2 | 2.3 | 2.4 |

A view whose address is taken lives in memory, and a store of an integer may change it, so all its bounds were loaded again for every cell.
The clock's load cannot leave the loop, since it follows a branch that might not return. Folded in, it took the whole limit back into the loop.

**So a checked view still takes two to three times as long as a plain loop** (2.4 to 2.8 in `bench-views` on an idle host), and 4 to 8 times if the plain loop is vectorised, as at `-O3` and with clang.
Neither compiler vectorises a loop that may stop at any cell.

| option | verdict |
|---|---|
| Note a bad index, go on, and fail at the boundary | Not built. The access would have been made, anywhere in memory. |
| Clamp the index as well | Not built. Vector code would have to gather. |
| Check only the ends of a loop | A view does not see the loop, and an index need not be linear in it. `row()` is this, by hand. |
