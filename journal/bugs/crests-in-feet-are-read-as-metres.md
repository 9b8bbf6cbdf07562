# Crests in feet were read as metres

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A town behind a levee of 10 ft stayed dry under a sea of 4 m.

**Cause:** Metres were assumed unless a whole word of the field's name was a unit. A number as `crest` ignored a stated `unit`.

**Fix:** Metres are assumed only under a plain name, and where layer, map and terrain are all in metres. A stated unit always counts.

**Cost:** A field with any other name needs `unit`. A saved forecast resumes with that statement if it changes no crest.

**Test:** `tests/flood_files/test_levee_dialects.py`.
