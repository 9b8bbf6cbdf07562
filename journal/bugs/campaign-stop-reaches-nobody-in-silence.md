# The campaign's stop passed although no machine took it

**Found by** a review of the tests, by a model.

**How it showed.** By reading: `Fleet.stop` in `tests/promises/fleets.py` returned if every machine answered 69.

**Cause.** 94c8489 made it ask one machine after another, and nothing followed the loop.

**Fix.** It raises there. It also takes 69 from a machine only if that run has had a cut, or was made to let that machine go.

**Test.** `tests/promises/test_fleets.py`.
