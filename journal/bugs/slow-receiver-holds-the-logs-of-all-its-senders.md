# A slow receiver held the logs of all its senders

**Found by** independent testing of the core, by a model.

**How it showed.** A receiver took 377 MiB against a bound of 139.

**Cause.** Batches of later rounds waited in an inbox that no budget counted.

**Fix.** The inbox (`src/protocol/rounds/inbox.hpp`) drops a batch that is over one round early once it holds a quarter of the
budget. It remembers which, and asks for each a round before it is due. To leave that to the usual chase would have added 50 ms to
each round. The script's receiver took 90 MiB.

**Cost.** Such batches cross the network twice.

**Test.** `test_a_slow_receiver_keeps_to_its_own_budget` in `tests/faults/test_bounds.py`. The simulator's small budgets make it
drop batches under faults.
