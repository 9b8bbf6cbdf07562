# A line at an open edge missed part of the discharge

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Lines across an outlet of 100 m³/s reported 50 and 20.

**Cause:** Faces on the edge were dropped, though water leaves there.

**Fix:** The line goes around each cell whose face on an open edge it takes, and so counts what enters that cell. We first refused
such lines, but an ordinary one that ends in a corner has such a face too.

**Cost:** None.

**Test:** `tests/flood_files/test_warnings.py`, `test_a_line_that_runs_along_an_open_edge_has_the_whole_discharge`.
