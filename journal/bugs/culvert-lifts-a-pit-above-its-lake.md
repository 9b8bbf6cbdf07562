# A culvert lifted a pit far above its lake

**Found by:** structures held against their formulas, by a model.

**How it showed:** A lake 2 m deep, let at once into an empty pit of one cell, filled it to 4 m, and through six barrels to 5.6 m.

**Cause:** The inlet hears a round trip late that the pit is full, and the outlet gave all that came.

**Fix:** An outlet that is about to rise 4 cm above its inlet sends the rest back. Those pits now overshoot by 0.1 to 0.5 m. A like cap on what an
inlet takes changed nothing.

**Cost:** For a moment, `discharge` includes water that comes back. `volume` does not.

**Test:** `tests/flood_physics/test_culverts.py`.
