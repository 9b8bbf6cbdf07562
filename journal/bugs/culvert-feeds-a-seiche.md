# A drowned culvert fed a seiche

**Found by:** drawn culverts, in a test that a model wrote.

**How it showed:** In a small basin whose sides reflect all waves, a seiche of 15 s grew to 9 cm in 25 minutes. The mean flow was within 10%
of the formula.

**Cause:** The outlet's level is heard a round trip late, so the flow gives some waves energy.

Wider culverts with falls of a few centimetres were worse: once the wave outgrew the fall, it cut the flow off in each period, to a tenth
of the formula's or less.

**Fix:** The gain falls with the cube of the fall that is to spare, to a least gain that the strands share. One gain for all cases had
failed, since a low one lets a pit overshoot. So did a gain that went by the fall in metres.

**Cost:** A drowned culvert of several strands takes longer over its last few percent.

**Test:** `tests/flood_physics/test_drawn_structures.py`.
