# An oblique ditch of two cells stands far too deep

**Open.**

**Found by:** independent testing of the forecast, by a model.

**How it showed:** 1.37 to 1.39 m for a normal depth of 1 m.

**Cause:** The raster itself. At each of the three angles, the ditch narrows to one cell in about 100 places. Its 15 m³/s need a head of
1.46 m to pass 5 m at critical flow. A ditch along the grid with as many real necks stands at 1.46 m.

**Tried:** No friction at all in the cells at the walls' steps gave 1.36 to 1.37 m. To get to 1 m, a neck would have to pass more than its
critical flow, and so would every real gap of one cell. The terrain does not tell the two apart. It needs finer cells, or walls within a
cell.

**Test:** `tests/flood/test_oblique_channel.py`, as an expected failure.
