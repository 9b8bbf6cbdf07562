# Wind components were refused for their labels

**Found by** independent testing of the flood model, by a model. `wind_speed_east` and `U_north` were refused, even with `column`.

**Cause.** "speed", "u" and "v" counted anywhere in a label, and "east" only as all of it.

**Fix.** East, north, x and y outrank those words. A series still has no statement that overrules its label. It acts only as the scenario is loaded.

**Test.** `tests/flood_files/test_surveys_and_labels.py`.
