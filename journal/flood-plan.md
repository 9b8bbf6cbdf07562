# Uneven columns of pods, planned once

Every column had equally many pods, and cuts gave equal work on average over an epoch. We counted the
cells of each superstep, weighted by expected wetness, with an exchange every 500 steps and a slack of
150. On `wet` all pods had the same work. On `basin` they did not: the sea needs columns of many
pods, but a cut along the river gives both sides a long wet ring.

Figures are for the slowest pod, relative to an undivided run. "Strip" takes the longest strip of
each superstep, as with a core for each worker. "Machine" takes the slowest of three machines with two
cores each. They are counts, not times.

| | all pods' mean work | strip | machine |
|---|---|---|---|
| `wet`, `box` | 1.42, unchanged | 1.42, unchanged | 1.42, unchanged |
| `wet`, `district` | 1.49, unchanged | 1.94 to 1.89 | 1.68 to 1.63 |
| `wet`, `fleet` | 1.28, unchanged | 1.80 to 1.77 | 1.39, unchanged |
| `basin`, `box` | 1.54 to 1.33 | 2.21 to 1.88 | 2.21 to 1.88 |
| `basin`, `district` | 1.99 to 1.51 | 3.61 to 2.31 | 3.05 to 2.06 |
| `basin`, `fleet` | 1.95 to 1.46 | 2.87 to 2.47 | 2.59 to 1.71 |

Two pairs of runs of `basin` at `box`, on a busy host, took 1.37 and 1.38 ms a step before, and 1.38
and 1.10 after. The synthetic floods state their wetness. A scenario's comes from a
[rehearsal](flood-rehearsal.md).

## Options

| | | kept |
|---|---|---|
| count ring rows more when cutting strips | at best 5% off the longest strip on `wet`, nothing off the slowest machine, and worse on `basin` | no |
| search all columns by the estimated epoch | `basin`, `district`: 2.07, after 3 s of planning | no |
| search by mean work alone | 2.27 there, and on `wet` it picks squares: 1.78 | no |
| search by three rough costs, judge by the estimate, then correct each pod's share | the table above, after 30 to 60 ms, or 0.4 s at `fleet` | yes |

The estimate knows nothing of machines. On `wet` at `district` it slightly preferred 4 by 4 pods, whose
slowest machine counts 1.74. So other columns must promise 3%.

## Once for each job

Each worker used to plan at each start. At `fleet` that took 43 ms of CPU, and its declarations 42 ms
more, with 21 workers on two cores. Now one worker in each pod plans in a superstep of its own, and saves
keep the result. The declarations take about 22 ms, most of it in the runtime's signatures of transfers.
The MPI peers still plan at each launch.

A save of release 0.1.0 holds no plan, and its arrays follow the old cuts. Those are still the first
thing that the planner tries, so such a job goes on with them. `tests/flood/saved-by-0.1.0` is one.
