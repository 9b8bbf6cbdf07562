# Units without a slash were passed over

**Found by** independent testing of the readers, by a model.

**How it showed.** `rain_inhr` was read as mm/h, and `Flow ft3s-1` and `streamflowcfs` as m3/s. A file of `stage_ft` passed for a discharge.

**Cause.** Only `mm` was known before `hr`, and a unit was split off only eight words, at their start.

**Fix.** Any depth may run into any period, or be followed by a power of -1. Dotted initials are joined, and a unit is split off the end of a word.
A discharge is refused if its label names a level or a volume, with such a unit and no word for a flow.

**Cost.** Such files need a `unit` in the scenario.

**Test.** `AssumesSiOnlyUnderPlainLabels` in `tests/flood_files/series_file_test.cpp`.

**Since then,** the search for spellings is gone, and [any unknown word is refused](../units-that-are-understood.md).
