# A culvert in a ditch passed almost nothing

**Found by:** structures held against their formulas, by a model.

**How it showed:** Of 160 drawn culverts between two ditches that end at held levels, 45 swung by over 5%, and many passed under a tenth of their
flow. On cells of 2 m, a `time_step` of 0.01 s left a culvert between two lakes 11% of its flow.

**Cause:** The inlet hears the outlet's level a round trip late, which feeds a seiche. Once the wave outgrew the fall, it cut the flow off in each
period. The gain also grew without bound as the step shortened.

**Fix:** Each end damps the waves in its own cell at once: the outlet holds water back while its level is above its recent mean, and the inlet takes
more. The gain is bounded by the barrel's own inertia. Of 320, two still swing by over 5%, and neither is cut off. Damping at the outlet alone left 6
of 48. With no bound on what it holds, a slow tide put 166 m³ into a pipe that fed a pit of 4 m².

**Cost:** While its outlet rises, a culvert holds up to three times as much water. A state has that wave in column 15.

**Test:** `tests/flood_physics/test_culverts.py`.
