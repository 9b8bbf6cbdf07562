# An open gate made a hole in a shut barrier that it met

**Found by** independent testing of the fixes to gates, by a model.

**How it showed.** If the gate was listed first, 3 of 10 layouts let 14,000 m³ or more through in ten minutes.

**Cause.** A face that both have kept the first gate, and dropped the other.

**Fix.** Where two gates meet, the higher crest of the moment counts. Gates in one line stay as they were.

**Cost.** A shut gate also closes that one face of an open barrier.

**Test.** `test_an_open_gate_makes_no_hole_in_a_shut_barrier_that_it_meets` in `tests/flood_physics/test_openings.py`.
