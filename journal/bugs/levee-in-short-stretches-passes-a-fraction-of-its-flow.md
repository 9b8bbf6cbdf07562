# A levee in short stretches passed a fraction of its flow

**Found by** independent testing of the flood model, by a model. Stretches of 10 m on cells of 25 m passed 56 m³/s for 140.

**Cause.** A line that crossed no face was dropped, with its length and its crest.

**Fix.** It shares the nearest of its levee's faces at its corner, in whatever order the file has them. It acts only as the scenario is loaded.

**Test.** `tests/flood_files/test_surveys_and_labels.py`.
