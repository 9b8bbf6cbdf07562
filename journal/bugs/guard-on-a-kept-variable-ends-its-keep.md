# A guard on a kept variable ended its keep

**Found by** independent testing of the language bindings, by a model.

**How it showed.** After one crash, a count was 380 for 405, with status 0.

**Cause.** A second `keep` of an address replaced the first, and one release or the end of its superstep then removed both.

**Fix.** An entry counts its calls by their depth, and goes with the last. Of a struct and its first member, it keeps the struct.

**Cost.** None. Saves keep their order.

**Test.** `Keep.OutlastsAnyShorterKeepOfTheSameAddress` in `tests/worker/keep_test.cpp`.
