# A job hung on a broken link whose ends heard each other through a relay

**Found by** the simulator, with seed 30000869: "no progress".

**How it showed.** The link between two machines of different pods lost every frame. Each asked the other for a tally, directly, for ever.

**Cause.** One also asked for a batch, through a relay. That question and its answer counted as signs of life, so neither was ever silent.

**Fix.** A letter that came through a relay settles no question that was sent directly. The job halts after the cut-off time, and names both machines.

**Cost.** None.

**Test.** `FindsALinkSilentAlthoughItsFarEndIsHeardThroughARelay` in `tests/protocol/router_test.cpp`.
