# An open gate passed the flow of whole cells

**Found by:** independent testing of the forecast, by a model.

**How it showed:** On cells of 25 m, a sluice of 5 m that opened down to the ground passed five times its flow, and one of 45 m passed 55%. Notches
and oblique breaches did likewise. By its offset, a gate shorter than a cell was often refused.

**Cause:** A face with no crest above the ground went back to the scheme, with its whole width.

**Fix:** A gate, a notch or a breach of up to eight cells stays a weir there. The levee keeps its length beside a gate, and a gate with no face takes
that of its levee. Wider ones go back to the scheme, where a current may cross the line at any angle. Those of 14.4 cells were within 7%.

**Cost:** Such faces take no short steps in deep water. An open gate across a fast river moves its level by under 3 cm.

**Test:** `tests/flood_physics/test_openings.py`.
