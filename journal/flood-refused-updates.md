# What a refused update leaves behind

## The problem

A forecast takes its duration and its series as rows, which it saves. The scenario file only offers them. But the scenario was *read* for the duration in the file,
and the run kept some of that reading after it had [refused the duration](bugs/refused-shorter-duration-ends-the-gridded-rain.md).
Going through every use of the duration in the readers gave this list:

| read for the offered duration | harm if another is in force | now |
|---|---|---|
| the periods of fixed rain grids | no rain after the offered end | `Updates` reads them again for the duration in force |
| that a series file reaches the end, with no gap | a file cut to the offered end was taken, and its last value held | its feed checks it again for the duration in force, and refuses it |
| that grids of wind and pressure reach the end | none: all their times are kept, and the file cannot change | as before |
| the values of all grids, checked once at the start | a longer duration was taken, and a gap in the added time then ended the run. By then the old duration had passed, so no resume could go on | the added time is read before the duration is taken |

## Options

| option | verdict |
|---|---|
| Let a duration that has passed mean "finish now" | It ends this case and not its kind, and a mistyped duration would end a forecast for good. Not built |
| Read all periods of a file, whatever the duration | The check at the start would then refuse gaps that no run meets. Not built |
| Take or refuse all edits of a resume together | A corrected river would wait for a live file that is too short for the new duration. Not built |
| Make all that depends on a feed from the saved rows, in `Updates::catch_up` | Chosen. The offered duration is then only a cache's key |

A shorter duration is now looked at before the series, and a longer one after them. Otherwise a series that was cut together with an acceptable duration would be refused once and taken a period later.

It costs one more opening of each rain file in a resume with another duration, and for a longer run one reading of the added grids by rank 0.

## The test

One job is resumed again and again, each time with drawn edits that it must refuse: numbers of the scenario, broken series, rasters and grids, durations that have passed or that meet a gap,
and flawed versions of each live file. Its files must be those of a run that saw none. The first draft expected a changed small raster to fail the resume. The job goes on with its copy, which also changes nothing.
