# A long culvert on fine cells is slow to start

**Open.**

**Found by:** independent testing of the forecast, by a model.

**How it showed:** One of 300 m on cells of 1 m has 2% of its flow after ten minutes, and 92% after thirty.

**Cause:** News travels a cell in each step, so a round trip takes about 80 s. The flow may grow by only a quarter in each, from one that a pit
of one cell could take.

**Tried:** Nothing was built. Until it hears back, an inlet cannot tell a lake from such a pit, which one round trip of the full flow would
fill 50 m deep.

**Test:** `tests/flood_physics/test_drawn_structures.py`, as an expected failure.
