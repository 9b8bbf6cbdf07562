# `polder check` compares shapes

**The problem.** A river model that was written by the manual lost 13 to 24% of its water in shapes of several pods, since halos from other pods stand still in a pod loop.
`polder check` passed it: the loss is deterministic, and survives every rollback.

| choice | options | verdict |
|---|---|---|
| the other shape | one worker; the flat shape `6`; **one pod, `1x6`** | Another count of workers changes every program that draws by rank. In a flat shape a pod's steps count as the job's, so the two runs do not line up. In `1x6` they do, and no halo stands still. |
| what to compare | printed lines; **job arrays after each superstep of the job** | Lines name no cause. Tiles differ between shapes, so each word is hashed with its global index, and workers' sums add up. |
| what fails | nothing; any difference; **an array with halos or ghosts, right after an inner loop** | The manual allows results that follow the shape, as by the order of adds of floats. To fail them all would teach users to leave the run out. So those are only named. |

The rule can still fail a program that means its halos to stand still, or that adds across pods into an array with a halo. `--one-shape` is for those.
It misses a loss that comes from `get` across pods, which is only named. Pod arrays have no counterpart in one pod, and a stencil's own arrays follow the shape, so neither is compared.
