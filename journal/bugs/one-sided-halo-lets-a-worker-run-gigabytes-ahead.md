# A one-sided halo let a worker run gigabytes ahead

**Found by** independent testing of the core, by a model.

**How it showed.** A machine with 1 MiB of state took 1,249 MiB.

**Cause.** A seat with no sources could lead its pod by 16,384 rounds, whatever their size.

**Fix.** It also waits once what it has sent beyond its last three rounds takes half the log's budget, or 24 MiB if that is more.
For that, the count of a pod's log now falls when a mate's next batch, or an open round, shows that parcels were read. Without
this, an ordinary stencil would have been held to the pace of the pod's reports. The script's machine took 139 MiB.

**Cost.** Traffic that is never answered, as in a ring, moves at most that much between two reports of the slowest worker, which
are about 0.1 s apart.

**Test.** `test_a_worker_with_no_sources_waits_for_its_pod` in `tests/faults/test_bounds.py`.
