# `--collect` deletes a GIS companion that the program wrote

**Found by** independent testing, by a model, as a lead from reading.

**How it showed.** A program writes `a.tif.aux.xml`, and `a.tif` more than 30 s later. The copy of the first was removed as stale.

**Cause.** The receiver went by the two times alone.

**Fix.** The sender names the companions that lie beside the file on its host, and those stay.

**Cost.** None.

**Test.** `KeepsThePreviewsThatTheProgramWrote` in `tests/launch/collect_test.cpp`.
