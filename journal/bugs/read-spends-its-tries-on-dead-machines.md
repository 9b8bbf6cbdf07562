# A read waited for a recovery, although a holder was alive

**Found by** the simulator, with seed 30025685: "rank 7 waited 755 ms for a read".

**How it showed.** Crashes in three pods took a seat's occupant and both relays to its partner.

**Cause.** Every other try went to the occupant, however long it had been silent. And only half of the late tries went round silent relays.

**Fix.** After 200 ms of silence the occupant gets only a pulse, until it answers. Any late try goes direct if both relays are silent.

**Cost.** None for a read that is answered in its first two tries.

**Test.** `SpendNoTryOnItOnceItHasLongBeenSilent` in `tests/protocol/reads_test.cpp`, and `AReadSpendsNoLateTryOnTwoSilentRelays` in
`tests/protocol/router_test.cpp`.
