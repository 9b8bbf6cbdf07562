# A levee that met a face twice lost its length

**Found by** independent testing of the flood model, by a model. A line that wavered about the cells' centres passed 31 m³/s for 140, and a breach beside an overlap nothing.

**Cause.** Only one piece of each face was kept, with only its own length and breaches.

**Fix.** The highest piece gains what lies beside it, at no less than its own height, so a low levee makes no hole in one that it joins. That is not enough for a wavering line: a face that it takes an even number of times does not part the sides, so that length goes to the neighbouring face. At first this was done only within each line, and a breach in such a line of 2 m stretches passed 55 m³/s for 126. Lines that meet end to end are now chained for it. It acts only as the scenario is loaded.

**Test.** `tests/flood_files/test_surveys_and_labels.py`.
