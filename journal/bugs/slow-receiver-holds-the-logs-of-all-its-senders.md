# A slow receiver holds the logs of all its senders

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the core

**Cause.** A receiver took 377 MiB against a bound of 139.

**Fix.** Batches of later rounds wait in an inbox that no budget counts.

**Cost.** None yet: the bug is open.

**Test.** None.

`test_a_slow_receiver_keeps_to_its_own_budget` in `tests/faults/test_bounds.py` is expected to fail.
