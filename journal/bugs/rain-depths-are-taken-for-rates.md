# Rain depths were taken for rates

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** Depths of 15 minutes, with `mm` in a title or a column, gave a quarter of the rain. Labels such as
`rain_accum`, and a column of units that contradicted the label, passed too.

**Cause.** Titles and cells were searched only for units of the wanted kind, and only if the label had none.

**Fix.** The column of units is found, and must hold a unit of the right kind that agrees with the label. Titles with
depths, and labels of totals, are refused. The message gives the line that settles it.

**Cost.** None.

**Test.** `ReadSeries.HonoursOrRefusesEveryFactorAndUnit` in `tests/flood_files/series_file_test.cpp`.
