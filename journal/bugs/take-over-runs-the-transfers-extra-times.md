# After `take_over`, transfers ran too often

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A mark that moves one cell at each boundary was in cell 34 for 24.

**Cause.** The idle supersteps that pass the predecessor's printed rounds were real boundaries.

**Fix.** They carry no transfers.

**Cost.** None.

**Test.** `TakeOver.RunsNoTransferBeforeTheFirstLoop` in `tests/worker/take_over_test.cpp`.
