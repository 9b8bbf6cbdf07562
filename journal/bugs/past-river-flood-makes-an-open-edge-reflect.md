# A past river flood made an open edge reflect

**Found by:** independent testing of [the fix for lifted estuaries](river-across-an-open-edge-lifts-the-whole-estuary.md), by a model. That fix had caused it.

**How it showed:** 3,000 m³/s nine days before the start left an echo of 0.275 m after a surge of 0.43 m. So did a river in another valley.

**Cause:** The edge held its level for any flow from none to the greatest that all inflows had ever had.

**Fix:** [Each cell remembers](../flood-surge.md#rivers-at-an-open-edge) a flood that fades, and the flow that it has seen. So a steady river reflects
nothing either. Inflows are followed down the terrain, and those that end elsewhere do not count. A first fix had only dropped the rows before time 0.

**Cost:** A node on each cell of an open edge, if there are inflows. All workers then read the scenario, and those at the edge follow the
rivers. A job that 0.4.0 began has no such nodes, so its rivers need their head until the next hot start.

**Test:** `tests/flood_physics/test_rivers_at_open_edges.py`.
