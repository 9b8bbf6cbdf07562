# After `take_over`, transfers ran too often

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A mark that moves one cell at each boundary was in cell 34 for 24.

**Cause.** The idle supersteps that pass the predecessor's printed rounds were real boundaries.

**Fix.** They carry no transfers. Today only a save of `cd084d8` brings any.

**Cost.** None.

**Test.** `TakeOver.RunsNoTransfer*` in `tests/worker/take_over_test.cpp`.
