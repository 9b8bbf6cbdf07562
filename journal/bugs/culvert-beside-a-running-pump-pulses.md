# A culvert in the cells of a running pump pulsed

**Found by** independent testing of the fixes to culverts, by a model.

**How it showed.** On cells of 2 m, a sluice that had to pass 1 m³/s swung from 0 to 2.4. No release has this bug.

**Cause.** A culvert's end adds the head of the current that it makes itself. A pump's current in the same cell passed for that, up to the culvert's own flow, so the flow fed itself.

**Fix.** Such an end goes by its cell's level alone.

**Cost.** It keeps the mound of its own cell, as all culverts of 0.4.0 did: the canal stands 0.15 m higher than with the pump a cell aside, on cells of 2 m, and 0.03 m on 5 m.

**Test.** `test_a_sluice_in_the_cells_of_a_running_pump_is_steady` in `tests/flood_physics/test_culverts.py`.
