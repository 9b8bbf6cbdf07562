# Changing an array's layout

**The problem.** Work moves, and tiles did not. Agents know no arrays, so this is the worker library's alone.

## The move

The superstep's boundary is passed first, so no write with an old offset is left. Then each worker turns its old tile
into puts, and one open round at each level carries those whose two owners meet there. One round at the job's level would
have been less code, but would log cells that never leave their pod. Halos and publications are renewed as after any write.

Only touched pages are read, so a 2 TB sparse array moves what was written. But which pages are touched differs between
a first run and a replay from a save, and parcels must not. So spans of zeros are left out by value.

A call that moves at once, as a boundary of its own, was rejected: transfers would fire once for each array that moves.

## The way back in

A restarted program asks `tile()` and `owner()` on its way to the saved loop, and must be told what it was told then.

| option | verdict |
|---|---|
| Journal each answer. | `owner()` is called for each particle. And older saves have no such entries. |
| Journal the layout at its first use in a superstep. | Needs a count of calls to tell entries apart, on the hot path. |
| **Journal the layouts when they differ from the enclosing loop's:** at a superstep's start, after an inner loop, after `wait()`. | The way back in really applies them, to tiles that are still empty. So the last entry also restores the layout, and the save format is unchanged. |

The simulator's programs ask for owners everywhere. With the entry after an inner loop ignored, 43 of 1,000 schedules
failed, and with the one after `wait()` ignored, 2. With both, 2,000 passed.
