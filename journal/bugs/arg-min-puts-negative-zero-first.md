# `arg_min` put -0.0 before 0.0

**Found by** a model that read the code.

**How it showed.** `arg_min` of 0.0 and -0.0 gave the second place, although the least place wins a tie. So did `arg_max` of -0.0 and 0.0.

**Cause.** Values were ordered by their bits.

**Fix.** Both zeros have one key.

**Cost.** One comparison for each value.

**Test.** `Places.OfTheTwoZerosTie` in `tests/worker/requests_test.cpp`.
