# Units in labels were misread

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** `10³ m³/s` was 103 m³/s. A factor after the brackets, wide brackets and `Zentimeter` were passed
over. `mm 3h-1` was three times a millimetre an hour.

**Cause.** Every superscript became a plain digit, and nothing was read once a bracket held a unit.

**Fix.** utf8proc normalises the text, with powers kept. A factor outside the unit, in a label or a title, is refused,
since it could multiply or divide. Unknown words after "in" still pass: `flow in Gill Beck` names no unit.

**Cost.** A new dependency.

**Test.** `ReadSeries.HonoursOrRefusesEveryFactorAndUnit` in `tests/flood_files/series_file_test.cpp`.
