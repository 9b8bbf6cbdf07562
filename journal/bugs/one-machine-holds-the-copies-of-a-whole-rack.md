# One machine held the second copies of a whole rack

**Found by** independent testing of saves, by a model.

**How it showed.** With three racks of six, three machines took 320 MiB against a bound of 176.

**Cause.** The partner was the next seat in another domain, which is the same for a whole run of seats in one.

**Fix.** Neighbours in one domain take successive partners. Racks of unequal size still give the smaller one's machines more.

**Cost.** None where every machine is its own domain.

**Test.** `Roster.SpreadsTheCopiesOfARackOverAnother` in `tests/protocol/placement_test.cpp`.
