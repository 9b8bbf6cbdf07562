# A seiche shut a culvert's outlet like a reed

**Found by:** a hundred drawn ditches, before any release had it.

**How it showed:** Three culverts with a fall of 2 to 3 cm swung between 0 and 0.9 of their flow for ever, and passed under 0.4 of it.

**Cause:** An outlet gave nothing while it stood above its inlet. Once a seiche was higher than the fall, that limit opened and shut in step with it, and fed it.

**Fix:** The limit holds only for a pit. See [culverts as channels](../flood-culverts-as-channels.md#the-limit-at-the-outlet).

**Test:** `test_a_seiche_that_is_higher_than_a_culverts_fall_dies_away` in `tests/flood_physics/test_culverts.py`.
