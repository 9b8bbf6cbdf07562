# A seam of NODATA between two tiles was a dike

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Two tiles left one column between them. A town that should have stood 1.45 m deep stayed dry and unwarned, with status 0, and `--check` found no mistake.

**Cause:** All NODATA is wall. Only the rim was examined, and only if there was an outflow.

**Fix:** [Seams, missing tiles and holes across valleys are refused](../flood-gaps-in-the-terrain.md), and `fill` or `walls` answers that.

**Test:** `tests/flood_physics/test_gaps.py`.
