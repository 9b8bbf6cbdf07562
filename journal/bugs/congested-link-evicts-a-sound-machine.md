# A congested link evicts a sound machine

**Open.**

**Found by** independent testing of the core, by a model.

**How it showed.** Six machines kept links of 5 Mbit/s full, with all-to-all messages or with reads of the same cells. Up to three sound ones were evicted in 25 s. Each eviction costs a rollback.

**Cause.** Such a link drops packets, and one TCP connection then carries nothing for over 0.7 s while the others flow. Late answers to reads of up to 16 KiB are asked for again, which adds to the load.

**Tried.** [Counting the bytes of large frames](large-frames-on-a-narrow-link-evict-sound-machines.md) as signs of life helps only while they come. It was enough at 20 Mbit/s, unless the link let bursts of 256 KB through.
Not built: allowing more silence where the kernel measures long round trips.

**Test.** `test_full_links_evict_nobody` in `tests/faults/test_open_core.py`, an expected failure.
