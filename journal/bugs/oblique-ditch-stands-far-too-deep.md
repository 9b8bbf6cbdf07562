# An oblique ditch of two cells stands far too deep

**No bug of the scheme.** It is a limit of the raster, which [the accuracy page](../../docs/flood-accuracy.md#accuracy) states.

**Found by:** independent testing of the forecast, by a model.

**How it showed:** 1.37 to 1.39 m for a normal depth of 1 m.

**Cause:** The raster itself. At each of the three angles, the ditch narrows to one cell in about 100 places. Its 15 m³/s need a head of
1.46 m to pass 5 m at critical flow. A ditch along the grid with as many real necks stands at 1.46 m.

**Tried:** No friction at all in the cells at the walls' steps gave 1.36 to 1.37 m. To get to 1 m, a neck would have to pass more than its
critical flow, and so would every real gap of one cell. The terrain does not tell the two apart. It needs finer cells, or walls within a
cell.

**Evidence:** Each cell of the same staircase was cut into 16. A scheme at fault would then come nearer to the normal depth. Instead the ditch lost more head, as a share of its bed's fall:

| cells wide | drift in each row | as it is | on the finer cells |
|---|---|---|---|
| 2 | 0.3; 0.7; 1 | 0.96; 0.97; 1.08 | 2.23; 3.14; 3.15 |
| 4 | 0.7; 1 | 1.03; 1.05 | 1.71; 1.73 |

**Test:** `tests/flood/test_oblique_channel.py` keeps it as an expected failure, for a model that knows the ground within a cell.
