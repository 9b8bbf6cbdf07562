# A dammed river below a large lake was not refused

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Cells of 4 m had it refused, and cells of 1 m did not.

**Cause:** The millionth cell of a course passed for a way out.

**Fix:** Such a course is followed again in squares of 4 and of 16 cells, each as low as its lowest cell. If it is still too long, every
valley on the rim counts.

**Cost:** A worker may read up to 270 million cells for a long course.

**Test:** `tests/flood_physics/test_dammed_valleys.py`. None reaches the last case, which needs over 130 million cells.
