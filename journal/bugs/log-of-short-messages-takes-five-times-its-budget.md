# A log of short messages took five times its budget

**Found by** independent testing of the core, by a model.

**How it showed.** An agent took 243 MiB with a budget of 48, while it counted 20.

**Cause.** A parcel was charged only its body, and takes about 290 bytes more.

**Fix.** Each parcel and batch is charged 320 bytes, as bookkeeping that is never spilled. The charge is worked out when an entry
is recorded, so the logs in older saves get it too. The simulator's bound on a superstep's traffic has the same charge. The
script's agent took 27 MiB and counted 23.

**Cost.** A job of short messages fills its log sooner, and so saves more often.

**Test.** `test_short_messages_count_with_their_overhead` in `tests/faults/test_bounds.py`.
