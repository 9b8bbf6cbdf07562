# A line at an open edge missed part of the discharge

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Lines across an outlet of 100 m³/s reported 50 and 20.

**Cause:** Faces on the edge were dropped, though water leaves there.

**Fix:** A line with a face on ground at an edge with a level or an outflow is refused, with the remedy. A held level has no flow
through a face that could be counted.

**Cost:** Such scenarios must move their line.

**Test:** `tests/flood_files/test_warnings.py`, `test_a_line_that_runs_along_an_open_edge_is_refused`.
