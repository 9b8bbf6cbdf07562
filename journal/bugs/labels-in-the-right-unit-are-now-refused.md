# Numbered labels in the default unit were refused

**Found by** independent testing of [the fix for numbered labels](numbered-and-capital-unit-labels-are-passed-over.md), by a model. That fix had caused it.

**How it showed.** `flow_cms2`, and a station called `LPS3`, were refused.

**Cause.** The number that was split off passed for a part of the unit.

**Fix.** It is split only off units that are no default, and only after another word. `wl_ft2` and `rain_in2` are still read in the default unit.

**Cost.** None.

**Test.** `AssumesSiOnlyUnderPlainLabels` in `tests/flood_files/series_file_test.cpp`.

**Since then,** the search for spellings is gone, and [any unknown word is refused](../units-that-are-understood.md).
