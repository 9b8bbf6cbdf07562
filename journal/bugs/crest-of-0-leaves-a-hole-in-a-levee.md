# A crest of 0 left a hole in a levee

**Found by:** independent testing of the forecast's files, by a model.

**How it showed:** A new vertex, or an empty field that an export had made 0, let 1.5 m of water into a town.

**Cause:** Only whole lines at 0, and large marks, were refused.

**Fix:** 0 and the customary marks are crests only if they suit the file's other crests. One of 0 or less must also stand above the ground. Stretches off the terrain are not judged.

**Cost:** A true sill at exactly 0, well below all other crests, must be written 0.002.

**Test:** `tests/flood_files/test_levee_dialects.py`.

The ground alone would not do: in a polder below the sea, a 0 among crests of 3 m stands above it.
