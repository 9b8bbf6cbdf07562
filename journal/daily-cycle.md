# Hot starts, results so far, and updates

## The problem

A lab that tried the flood model could not move to it. A run of 30 hours showed nothing until its end, could not take newer rain, and
could not start from yesterday's water: a restart from the depths alone was 0.37 m off. Unless a row says otherwise, only the chosen
option was built.

## Where the job stops to look

| option | verdict |
|---|---|
| Each machine appends its own gauge rows, and reads the forcing itself | No barrier. But a replay doubles rows, a period may be taken back, and machines would see a file change at different steps |
| An update names a time far enough ahead, and spreads with the halos | No barrier either. It needs a bound on how far pods drift apart, and gives no moment at which a raster is whole |
| Stretches as long as rank 0's clock allows | Steps get a hundred times slower when a flood arrives, so one stretch can swallow the run. A repeat would also need those lengths |
| **Between two periods** | A chosen time step has a barrier there already, and the look rides on its superstep. A given one gets the same periods of 1,024 steps |

All workers are then at one step, so "times that no pod has reached" is simply the future. Rank 0 looks before it knows whether the period
stands, and the news is dropped if it does not. Periods follow from the scenario, so a repeat finds the same places.

## Results so far

The writer moved its pieces through open arrays. Those make every later boundary wait for the whole job, so it could run only once, at the end.
It now uses swaps and private lists, and stands inside a loop. The results so far are therefore the same files from the same code, and
need no shared folder. `zarr::Mosaic` would have needed one, which a default cannot ask for.

The rasters go to `so_far/`, so that a halted run never passes for a finished one, and the last forecast's stay whole meanwhile. Tables
say their own time, and grow in place. Three things could shorten a table that a reader has seen:

- **A replay.** Leaving a file alone if the new text is a prefix of it looked enough. But a new run that differs from the last only in hour 20 would
  show the old rows as its own until then. So rank 0 writes tables only after a look that was really made, and not handed back.
- **A machine that was given up for lost,** and wakes after the end. Its tables go through a folder that it makes only once, and that the final results sweep away.
- **A resume,** which goes back to its save. That is left as it is, since it may take other updates.

Gauges, lines and the balance were three lists and an array of split integers. One ledger of exact sums replaced them, since a gauge's
bits plus zeros are its bits. It is summed at every `settle`, so the state does not depend on when saves fall.

## Repeating a run

The first idea was to splice each update into its series, and record the result as a plain CSV. That is not exact. A row inserted at the
time of the update changes how the line before it is rounded, and those steps have been taken. So the record has each version with
the time at which it was taken, and a repeat takes them at the same times. A dose is a difference of one version's integral, so an update
that changes only the future gives the bits of a run that knew it all along. The example's test relies on that.

Every series file and the duration are feeds, live or not. So one list in the state decides all steps, and a resume with a longer
duration is one more update.

## Through the check of inputs

A live file is never declared, and is read only inside `observe`: nothing had to be bypassed. Making all series live was rejected, since
a feed that writes tomorrow's file would change today's run. Half of a file is told by its content, and not by a quiet time, since a
copy can stall for any time.

A longer `duration` is an edit of a file that the job has pinned. Letting `observe` see through the pin would also have let a lazy import through. So a
resume takes new data with `--accept-changed-inputs`, and the model's own digest guards all but the feeds.

## What went wrong

| seen | cause | cure |
|---|---|---|
| `--accept-changed-inputs` also took a changed Python module | The job's edition covered its settings, and another edition drops the records of code | The edition leaves out the settings |
| A resume did not say that it had taken the new duration | A resume drops what is printed in supersteps that the last run had passed | Messages go to standard error, which also keeps them out of a drill's comparison |
| The results of a grid of one block never came | A swap's packet of no bytes was not sent | Empty packets now arrive |

## Measured

    polder run --shape 2x3 --local 6 --dir job -- polder-flood ARGUMENTS

Before (`f0383bc`) and after (`b508667`), in turn, on 3 cores of a 32-core host at a load of about 160. All digests were equal.

| arguments | before, s | after, s | supersteps |
|---|---|---|---|
| `--synthetic wet --cells 2000 --steps 2000` | 6.18, 6.60, 6.53 | 5.64, 5.96, 6.07 | 30, 30 |
| `--synthetic basin --cells 3000 --steps 300 --out out` | 4.83, 4.85, 5.16 | 4.61, 4.45, 4.87 | 17, 17 |
| `examples/river-town` | 17.14, 16.33, 15.91 | 18.62, 17.41, 17.48 | 1,313, 1,334 |
| its first hour, with `time_step = 0.2` | 9.96, 8.63, 8.51 | 10.58, 8.73, 10.19 | 544, 610 |

The synthetic steps are the same code, so we take their gain for noise. These short scenarios lose up to 1.7 s, or 1% to 20%. They write one set of results so far,
which comes before its cost is known, and the state. Most of it was [the map](first-use-of-the-cycle.md#the-cost-of-results-so-far). We did not time a long run, nor any on real machines.

Twelve hot starts with live rain had up to four faults each: kills, mostly of rank 0's machine, pauses of up to 2.5 s, and stops. Two had
none, as they ended first. Two faults fell in a draft of the results so far, a third of the updates were cut short, and four runs had a folder for each
worker. All twelve had the bytes of their `--repeat` in one process, and no reader of a shared folder saw a row twice or a table shrink.
