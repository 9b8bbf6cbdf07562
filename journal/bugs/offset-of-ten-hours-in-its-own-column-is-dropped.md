# An offset of `+1000` beside the clock time is passed over, and the series is ten hours late

**Found by** independent testing, by a model.

**How it showed.** The trigger: rows such as `2024-06-30 00:00:00 +1000 1`, as `%F %T %z` writes them in Sydney, with spaces or
commas, the label `offset`, and `column = "flow"`. The scenario has another `time_zone`. No fault. Expected, and what came:
converted, as `+0930` is. The offset is dropped, with status 0. By the code, so are `+1100`, `+1200`, `-1000` and `+0545`.

**Cause.** apps/flood/input/table_dates.cpp, `find_zone`: `is_zone` takes only `[-+]0\d[03]0`, and `zone_label` does
not know a plain `offset`.

**Fix.** Any column but the chosen one is honoured if its label or its cells can only mean offsets. It is refused if they could, as
`-1000`, `+10` or a label `offset` over 10 could, and the times would then differ. A stated `time_zone` settles it.

These were of the same kind, and each was passed over or misread:

| in the file | now |
|---|---|
| `UTC offset (min)` over 600, which was read as 6:00 | converted by the label's unit |
| `Japan Time`, `time (Tokyo)`, `Time zone: Brasilia` | refused, unless the scenario's zone is that place's |
| another zone or unit in a comment or remark among the rows, under a label that has one | refused |
| `hours since 2024-07-01 00:00 +01:00` in a label or title, which counted from the run's start | counted from that date |
| `minutes since 2024-03-31 +01:00` in netCDF, where UDUNITS took the offset for the clock time | read as midnight at that offset |
| `time cumulative rain` between spaces, whose labels do not line up and so were not checked | refused |
| `time flow cfs` over a column of flags | refused |

**Cost.** A few more files must state their zone or unit.

**Test.** The tests `PassesOver…` and `CountsFromTheDateThatALabelGives` in `tests/flood_files/series_file_test.cpp`, and the form
`zone at midnight` in `test_rain_grids.py`.
