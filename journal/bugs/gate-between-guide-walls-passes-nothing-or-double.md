# A gate between guide walls passed nothing, or twice its flow

**Found by:** structures held against their formulas, by a model.

**How it showed:** Of 60 gates of 12 to 60 m, on cells of 25 m, 10 were shut and 13 more were over 10% off, with status 0. Of 24 short gates that ended on a levee, 6 opened that levee.

**Cause:** The stairs of the two walls could meet and close the channel, or take the gate's faces. A face knew one bank, so a part of the length could count twice. A gate with one face replaced whatever shared it.

**Fix:** Banks cut a gate into bays, whose open faces share their length. A narrow bay gets [a chain of cells](../flood-weirs-and-breaches.md#channels-that-are-narrower-than-the-cells), and the walls go round it. No gate lowers a levee that it meets.

**Test:** `tests/flood_physics/test_structures_anywhere.py`.
