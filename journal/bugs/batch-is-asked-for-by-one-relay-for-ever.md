# A job hung on a broken link between a relay and a batch's source

**Found by** the simulator, with seed 30090053: "no progress".

**How it showed.** A machine asked for a missing batch through a relay that could not reach its source, without end.

**Cause.** A question went direct only while its receiver was silent, and any letter from it ended that. When one did go direct, the
source said that it had sent the batch, and the request to send it again took the relay once more.

**Fix.** After an eighth of the cut-off time, the questions take the two corners in turn. The request to send again goes back the way that the answer came.

**Cost.** None before that time.

**Test.** `AMissingBatchIsAskedForByTheOtherCornerAlthoughEverybodySpeaks` in `tests/protocol/router_test.cpp`.
