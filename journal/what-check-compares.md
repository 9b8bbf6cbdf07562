# What `polder check` compares, and when it gives up

The manual sends users to `polder check` for every [variable that no footprint can see](footprints-in-saves.md). Independent testing, by a model, found four ways past it.

## It never ended on `while (time < end)`

Each forced rollback set the clock back. A small Fortran model had made 21,948 rollbacks and held 309 MB after ten minutes. A later run is now ended once it passes the first run's last round.
A program can also wait for a lost flag without any round, so a run that stands still for 10 s plus ten times the first run's length is ended too (`src/cli/drill/run_limits.hpp`).

## It missed the last loop

A variable that each superstep sets anew is lost only by a save at its loop's very end. With over 300 supersteps the regular saves could miss that place. And the kill came
at the next round, when the save need not have counted yet, so the pod could start from the one before.

Under the check, workers now save at the end of every loop. A kill follows the first save on each way from one loop into another, and waits until that save counts.

The last kill first came at the job's last round. So the code after the last loop ran twice: a log that it appends to would be doubled, and its first, right results could hide that
the second time wrote none. Workers now stand still at their last save, which the run before has noted, and are killed there. That at once found such a variable in one of the check's own tests.

## It did not look at `printf`

A worker's own lines cannot be compared as a stream. A rollback repeats some, a kill loses what was buffered, a row of dots spans saves, and sound programs print timings.

- To compare only the last process of each worker would miss a wrong line that is printed early.
- To refuse programs that print nothing through Polder would give ported programs no check at all.
- **Chosen:** compare sets of lines. At each loop and superstep, a worker flushes its streams and writes a mark, so no text is lost and no line spans a save. What a killed worker wrote after
  its last mark is dropped, as its successor must write it again.

A number counts only if it is the same in all runs without rollbacks, so `total 79800 in 0.53 s` is compared by its total. A coarse timing can agree there by chance, and is then
named as a difference. That is an error on the safe side, and `--ignore` is for it.

## A stencil's read beyond its reach

A normal run tries four cells in each superstep. The plan was checked views under the check. But a view's `operator()` is compiled into the kernel, where a test would
cost every run its vectors, and kernels that use row pointers would pass it by. A view could also only know the reach of the whole box.

So the first run wraps the kernel (`ReachWatch` in `src/stencil/reach_check.hpp`). Each box is stepped again in layers one cell thick, along each axis, with two sets of values beyond the layer's reach.
That finds a single cell that reads 9 away in one step of 20. A call for each cell would be as exact, but needs a copy of its surroundings for each.
