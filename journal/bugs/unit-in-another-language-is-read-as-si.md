# A unit in another language was read as SI

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** `nivel_pies`, `水位cm`, `Abfluss_Liter`, `00060_Mean` and `uren` were read as m, m³/s and s, with status 0.

**Cause.** The reader refused the words that it knew for other units, and took any other label for SI.

**Fix.** [Only plain words let it assume SI](../units-that-are-understood.md).

**Cost.** Other files need a line in the scenario, which the refusal gives.

**Test.** `AssumesSiOnlyUnderPlainLabels` and `GivesOneLineThatSettlesAllDoubts` in `tests/flood_files/series_file_test.cpp`.
