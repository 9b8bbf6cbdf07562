# Each update of live rain took memory for good

**Found by:** independent testing of the forecast, by a model.

**How it showed:** Rank 0 had 1,244 MB after 100 nowcasts.

**Cause:** Every version stayed open, with its caches. So did those of wind and pressure.

**Fix:** Only a version's times are kept, and the last three that were read stay open. Rank 0 had 95 MB after 20 and after 100.

**Test:** `tests/flood_files/test_live_grids.py`.
