# The campaign's stop passed although no machine took it

**Found by** a review of the tests, by a model.

**How it showed.** By reading: `Fleet.stop` in `tests/promises/fleets.py` returned if every machine answered 69.

**Cause.** 94c8489 made it ask one machine after another, and nothing followed the loop.

**Fix.** It raises there.

**Test.** `test_a_stop_that_no_machine_takes_is_an_error` in `tests/promises/test_fleets.py`.
