# The wind's speed was guessed from another column

**Found by** independent testing of the flood model, by a model. "storm speed" was taken beside "wind".

**Cause.** One word anywhere in a label chose the column.

**Fix.** A label chooses its column only if all its words are known to be plain. Other tables need `column`, as in 0.4.0. It acts only as the scenario is loaded.

**Test.** `tests/flood_files/test_surveys_and_labels.py`.
