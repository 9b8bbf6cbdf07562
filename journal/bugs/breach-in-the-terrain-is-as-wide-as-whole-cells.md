# A breach in a dike of the terrain was as wide as whole cells

**Found by:** reading the code, by a model.

**How it showed:** A box of 30 m on cells of 25 m opens 50 m.

**Cause:** A cell has one height.

**Fix:** The same cells sink, so saves and states know a breach as before. In its outermost cells, faces on the dike pass the flow of a
broad crest of the drawn length. Unlike at a levee, the water keeps its speed: without that, such faces in a row passed 20% too little.
The rest of such a cell stays a wall, or water went round that face in an oblique dike. Forty drawn gaps at 5 to 45 degrees passed from 0.98 of
the flow of the box's width to 1.19 of that of its length along the dike.

**Cost:** Each worker reads the terrain along the box's sides.

**Test:** `tests/flood_physics/test_drawn_structures.py`.
