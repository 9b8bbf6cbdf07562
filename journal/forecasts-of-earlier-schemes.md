# Forecasts that an earlier scheme saved

## The problem

The staggered scheme has five fields where 0.2.0 and 0.3.0 had three. A stencil's saved name held its reach and `cell_time`, its fields
were only numbered, and `inherit` took no field. So any change to the kernel's state shut out every saved forecast. Release 0.3.0 had got round
that once, for two constants, with a public flag `InSaves::kUnnamed`.

A save of those releases can be from any superstep: within an `advance`, within a period whose time step has yet to pass its review,
between the phases of a frame, or while results are written. It holds the clock only as of the start of the stretch.

## Options

| option | for | against |
|---|---|---|
| re-enter the old loops, and fill missing fields from a callback | no code to find the moment | every later release must keep the loops, the legs and the clock's bytes of 0.3.0. Local time steps would end that. An old period's step may be unstable for the new scheme |
| take the save over, and declare the old stencil beside the new one | needs no new call | twice the memory, a second exchange of all cells, and the old stencil stays in all later saves |
| **take it over, and translate the saved bytes** | no copy of the grid and no traffic. The cuts, and a change in the number of machines, come along | the migration must work out the save's moment |

A field's chunks in a save depend only on the box and the element's size. So `Stencil::inherit` cuts the saved bytes at the fields' borders and puts
them together in the new order, with chunks of zeros for new fields. It decodes no cell. The kept copy goes through the same function.

## Finding the moment

The first idea was to tell from the data how far a period had come: the kept copy equals the cells once the period is kept or reverted. That is a
guess, since a dry or steady grid equals it at both ends. The position in the loops is exact, so `take_over` now also gives each loop's place in the source.

| the save is | what stands |
|---|---|
| of a given step, within the advance | the cells, after the steps that `advance_of` counts. It finds the old legs again from the options in the saved name |
| of a chosen step, before the review or after a failed one | the kept copy. At most 1,024 steps are taken again, and drafts of frames are dropped |
| after a review that passed | the cells. Waiting drafts become frames |

The review's outcome is in no state, so the migration repeats it with that release's limits. The line of the main loop tells 0.2.0 from 0.3.0.

A given step is dropped. The new limit, 1.2 U + √(gh)/0.68, is stricter for fast water, and a job cannot edit its scenario, so such a forecast could fail for good.

## How it was checked

Five jobs of 0.3.0 saved at every superstep, and were frozen and copied at each save: 679 states, with frames, drafts, retaken periods and
results during the run. Each was resumed with the new build.

| job | states | resumed, with the whole inflow, a closed balance and all frames |
|---|---|---|
| chosen step, `2x2` | 204 | 204 |
| chosen step, one level | 178 | 178 |
| given step | 222 | 222 |
| synthetic (only its status and count of steps were checked) | 30 | 30 |
| begun by 0.1.0, upgraded by 0.3.0 | 45 | 33 |

The 12 that are refused lie between that first upgrade and the end of the first stretch after it. There the time of the save is in no state, only in the
first upgrade's journal, and the water may be half moved. The refusal names the remedy and deletes nothing. Nineteen of the states are a fixture.
Saves of 0.2.0 are tested at four points only.

`advance_of` uses today's `Rhythm` and `Cuts`. Whoever changes how legs or equal cuts are chosen must first freeze a copy for it, and the fixture fails otherwise.
