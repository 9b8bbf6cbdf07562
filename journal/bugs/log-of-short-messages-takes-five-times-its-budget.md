# A log of short messages takes five times its budget

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the core

**Cause.** An agent took 243 MiB with a budget of 48.

**Fix.** A parcel is charged only its body, and takes about 250 bytes more.

**Cost.** None yet: the bug is open.

**Test.** None.

`test_short_messages_count_with_their_overhead` in `tests/faults/test_bounds.py` is expected to fail.
