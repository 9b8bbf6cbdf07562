# A long culvert on fine cells is slow to start

**Found by:** independent testing of the forecast, by a model.

**How it showed:** One of 300 m and 1 m across, on cells of 1 m, had 2% of its flow after ten minutes, and 92% after thirty.

**Cause:** News travels a cell in each step, so a round trip takes about 80 s. The flow could grow by only a quarter in each, from one that a pit
of one cell could take.

**Tried:** An outlet now [sends back](culvert-lifts-a-pit-above-its-lake.md) what a pit has no room for, so a fall of over 4 cm starts the flow far higher.
That culvert has over 90% after ten minutes. A box of 3 m by 2 m and 300 m, on cells of 2 m, has 65% after thirteen, where it had 2%.
With three times the gain and no limit on growth it had 88%, but pits and ditches swung by metres.

**Fix:** A culvert is now [a channel that carries waves](../flood-culverts-as-channels.md), with no limit on growth. That box has 90% after 210 s.

**Test:** `tests/flood_physics/test_drawn_structures.py`, and for the box `tests/flood_physics/test_culverts.py`.
