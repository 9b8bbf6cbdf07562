# `inherit` gave two namesakes the values of the first

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** `1 10 1 10` for `1 10 2 20`.

**Cause.** It took the first saved declaration that was alike.

**Fix.** Namesakes go in their order. If the save has several and the program another number, it is refused.

**Cost.** None.

**Test.** `TakeOver.MatchesNamesakesInOrderOrRefuses` in `tests/worker/take_over_test.cpp`.
