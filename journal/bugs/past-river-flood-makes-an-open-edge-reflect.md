# A past river flood made an open edge reflect

**Open.** In part: a flood since time 0 never fades, even over hot starts, and an inflow that does not reach the sea still counts. A memory that fades belongs in the saved state.

**Found by** independent testing of the flood model, by a model. A river's file with 3,000 m³/s nine days before the start left an echo of 0.275 m after a surge of 0.43 m.

**Cause.** `RiverHead` took each inflow's greatest discharge from its file's first row on.

**Fixed so far.** Rows before time 0 no longer count. It costs nothing in a step.

**Test.** `test_a_flood_before_the_run_does_not_change_an_open_edge` in `tests/flood_physics/test_drawn_structures.py`.
